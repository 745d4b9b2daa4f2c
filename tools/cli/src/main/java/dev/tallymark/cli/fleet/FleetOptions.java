package dev.tallymark.cli.fleet;

import static java.util.Objects.requireNonNull;

import dev.tallymark.cli.source.TimeUnitOption;
import dev.tallymark.engine.FactFiles;
import dev.tallymark.engine.files.TableFiles;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.BlindingKeys;
import dev.tallymark.server.config.Blueprint;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.FoundingDigests;
import dev.tallymark.server.config.Inputs;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.PermitFile;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a fleet is founded with. A fleet that exists takes them again only if they agree. */
final class FleetOptions {
  enum ClockKind {
    wall,
    manual
  }

  private static final int DEFAULT_TALLIES = 3;
  private static final long DEFAULT_ALLOWANCE_MILLIS = 5_000;
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9})(ms|s|m|h|d)");

  @Option(names = "--schema", paramLabel = "FILE", description = "The fleet's schema.")
  private @Nullable Path schema;

  @Option(
      names = "--static",
      paramLabel = "DIR",
      description = "Has REL.facts for each static relation.")
  private @Nullable Path statics;

  @Option(names = "--depots", paramLabel = "N", description = "How many depots: d000, d001, ...")
  private @Nullable Integer depots;

  @Option(names = "--tallies", paramLabel = "K", description = "How many tally nodes (default: 3).")
  private @Nullable Integer tallies;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "How many shards, each on two tally nodes (default: K / 2, at least 1).")
  private @Nullable Integer shards;

  // A spare takes the place of a dead member, which otherwise stops every alert. `up` makes none,
  // since its nodes share one machine and would die together. See
  // journal/members-are-replaced-on-evidence.md.
  @Option(
      names = "--spares",
      paramLabel = "N",
      arity = "0..1",
      fallbackValue = "1",
      description =
          "Warm spares at each depot (default: 1 for `configure`, 0 for `up`; without N: 1).")
  private @Nullable Integer spares;

  @Option(
      names = "--clock",
      paramLabel = "wall|manual",
      description = "Whether depots also close by their clocks (default: wall).")
  private @Nullable ClockKind clock;

  // Keeps sources and clocks from closing over a history whose load has not begun. It is off
  // because
  // a depot with no history would then never close. Turn it on whenever `ingest --history` is to
  // follow. The gain is right answers, and was not measured. See
  // journal/bugs/d30-sources-closed-over-a-history.md.
  @Option(
      names = "--history",
      description =
          "The depots await `ingest --history`: until it has ended, neither a Kafka source nor a clock closes them.")
  private boolean history;

  @Option(
      names = "--allowance",
      paramLabel = "TIME",
      description = "How far behind the wall clock depots close (default: 5s).")
  private @Nullable String allowance;

  // Bounds the depots' disks: with 2d, four depot nodes held 6 to 9 MiB in all through 30 days and
  // 1.1 million facts. It is off because expired facts are gone: no new program can read them, and
  // a retry of one gets 409. Turn it on when the disks cannot hold all history. See
  // journal/expiry-is-an-entry-in-the-log.md.
  @Option(
      names = "--retain",
      paramLabel = "TIME",
      description = "How long facts are kept once closed, in event time (default: for ever).")
  private @Nullable String retain;

  // Bounds the tally nodes' disks: with 2d, two nodes held 7 to 52 MiB in all through 30 days. It
  // is off unless --retain is given, because a subscriber that is away for longer misses answers.
  // Turn it on when the disks cannot hold all answers. See
  // journal/an-expired-answer-may-leave-its-name.md.
  @Option(
      names = "--retain-answers",
      paramLabel = "TIME",
      description = "How long answers and their evidence are kept (default: as facts are).")
  private @Nullable String retainAnswers;

  // Encrypts all traffic, and lets a node speak only for its own depot. It is off only when all
  // nodes are on loopback, where nothing crosses a network. It costs 12% of the depots' CPU and 11
  // MiB each. Turn it on there to try a fleet as it will run on several machines. The gain is
  // safety, and was not measured. See journal/tls-and-who-may-say-what.md.
  @Option(
      names = "--tls",
      negatable = true,
      description = "Mutual TLS between nodes, and HTTPS (default: unless all are on loopback).")
  private @Nullable Boolean tls;

  @Mixin private TimeUnitOption timeUnit = new TimeUnitOption();
  @Mixin private QuotaOptions quotas = new QuotaOptions();
  @Mixin private OidcOptions oidc = new OidcOptions();

  Blueprint blueprint(boolean proxy, int usualSpares, List<String> hosts, List<String> tallyHosts) {
    if (depots == null || schema == null) {
      throw new BadConfig("A new fleet needs --schema FILE and --depots N.");
    }
    if (history && clock == ClockKind.wall) {
      throw new BadConfig(
          "--history founds a fleet with a manual clock, and the load's end hands it to the wall clock. Leave --clock out.");
    }
    int tallyCount = Objects.requireNonNullElse(tallies, DEFAULT_TALLIES);
    if (retention().factsMillis().isPresent() && tallyCount < 2) {
      throw new BadConfig("--retain needs two tally nodes, to hold the effects of expired facts.");
    }
    return new Blueprint(
        depots,
        Objects.requireNonNullElse(spares, usualSpares),
        tallyCount,
        Objects.requireNonNullElse(shards, Math.max(1, tallyCount / 2)),
        history || clock == ClockKind.manual
            ? OptionalLong.empty()
            : OptionalLong.of(allowanceMillis()),
        proxy,
        hosts,
        tallyHosts);
  }

  /** Writes the configuration. The fleet exists only once its last file does. */
  void found(FleetDir dir, Blueprint blueprint, ToIntFunction<String> nextPort) throws IOException {
    Schema checked = Inputs.schema(requireNonNull(schema));
    if (statics == null ? !checked.statics().isEmpty() : !Files.isDirectory(statics)) {
      throw new BadConfig(
          "--static must name a directory, with REL.facts for each static relation.");
    }
    if (!checked.references().isEmpty() && blueprint.officeHosts().isEmpty()) {
      System.err.println(
          "warning: the schema has references, and their readers wait until the fleet has an office. Give --office, or run `tallymark depot add office --office`");
    }
    if (statics != null) {
      Map<String, List<byte[]>> tables = Inputs.statics(checked, statics, timeUnit.rule());
      for (Relation relation : checked.statics()) {
        Path file = FactFiles.path(statics, relation);
        if (!Files.exists(file)) {
          System.err.println(
              "warning: there is no " + file + ", so `" + relation.name() + "` is empty");
        }
        List<byte[]> rows = requireNonNull(tables.get(relation.name()));
        FleetDir.write(
            FactFiles.path(dir.statics(), relation),
            TableFiles.asFoundingCopy(rows, relation, checked));
      }
    }
    FleetDir.write(dir.schemaFile(), contentOf(schema));
    FoundingDigests digests = FoundingDigests.record(dir);
    dir.listAsAwaitingHistory(blueprint.depotNames(), history);
    quotas.write(dir);
    oidc.write(dir);
    var tokens = Tokens.create(blueprint.siteNames());
    var blinding = new BlindingKeys(dir);
    FleetConfig config =
        blueprint
            .place(tokens, nextPort)
            .with(retention())
            .with(digests)
            .withLiveAllowance(
                history && (clock == null || allowance != null)
                    ? OptionalLong.of(allowanceMillis())
                    : OptionalLong.empty())
            .withBlindingKey(blinding.create());
    boolean exposed = !config.nodes().stream().map(Endpoint::host).allMatch(Address::isLoopback);
    if (Objects.requireNonNullElse(tls, exposed)) {
      Authority authority = Authority.found(new Keys(dir));
      for (Endpoint process : config.processes()) {
        authority.certify(process.host(), process.name());
      }
    }
    blinding.distribute(config.nodes());
    PermitFile.grantAtFounding(dir, config, config.nodes());
    FleetDir.writeJson(dir.tokensFile(), tokens);
    FleetDir.writeJson(dir.fleetFile(), config);
  }

  /** To ignore an option that differs would leave the operator believing something untrue. */
  void requireAgreement(FleetDir dir, FleetConfig config) throws IOException {
    var sites = config.sites();
    OptionalLong closing = config.closeAllowanceMillis();
    agree(dir, "--depots", depots == null || depots == config.founding().depots().size());
    agree(
        dir,
        "--tallies",
        tallies == null
            || tallies == config.foundingTallies().size()
            || tallies == config.tallies().size());
    agree(dir, "--shards", shards == null || shards == config.shards().size());
    agree(dir, "--spares", spares == null || spares == sites.firstEntry().getValue().size() - 2);
    List<String> depots =
        config.foundingDepots().stream().filter(site -> !site.equals(Reference.OFFICE)).toList();
    agree(dir, "--history", !history || dir.historyDepots().containsAll(depots));
    agree(dir, "--tls", tls == null || tls == new Keys(dir).useTls());
    agree(dir, "--clock", clock == null || (clock == ClockKind.wall) == closing.isPresent());
    agree(
        dir,
        "--allowance",
        allowance == null
            || LongStream.concat(closing.stream(), config.liveAllowanceMillis().stream())
                .allMatch(founded -> founded == allowanceMillis()));
    agree(
        dir,
        "--schema",
        schema == null || Arrays.equals(contentOf(schema), contentOf(dir.schemaFile())));
    if ((retain != null || retainAnswers != null) && !retention().equals(config.retention())) {
      throw new BadConfig(
          "This fleet was founded with another retention. Leave that option out to start it, and change it with PUT /v1/retention.");
    }
    if (statics != null) {
      Schema founded = Inputs.schema(dir.schemaFile());
      for (Relation relation : founded.statics()) {
        agree(dir, "--static", isFoundingTable(dir, statics, relation, founded));
      }
    }
    // No answer depends on them, so these alone may change.
    quotas.write(dir);
  }

  static void agree(FleetDir dir, String option, boolean agrees) {
    if (!agrees) {
      throw new BadConfig(
          "The fleet in %s was founded with another %s. Leave that option out to start it, or use a new --dir."
              .formatted(dir.root(), option));
    }
  }

  /** An earlier build kept the file as it was, and not the rows that it read there. */
  private boolean isFoundingTable(FleetDir dir, Path given, Relation relation, Schema schema)
      throws IOException {
    Path file = FactFiles.path(given, relation);
    byte[] kept = tableIn(FactFiles.path(dir.statics(), relation));
    try {
      return Arrays.equals(kept, tableIn(file))
          || Arrays.equals(
              kept,
              TableFiles.asFoundingCopy(
                  TableFiles.read(file, relation, schema, timeUnit.rule()), relation, schema));
    } catch (FactFiles.Malformed e) {
      throw new BadConfig(String.valueOf(e.getMessage()));
    }
  }

  private static byte[] tableIn(Path file) throws IOException {
    return FactFiles.withoutByteOrderMark(contentOf(file));
  }

  private static byte[] contentOf(Path file) throws IOException {
    return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
  }

  private long allowanceMillis() {
    return allowance == null ? DEFAULT_ALLOWANCE_MILLIS : millis("--allowance", allowance);
  }

  private Retention retention() {
    OptionalLong facts = retain == null ? OptionalLong.empty() : span("--retain", retain);
    return Retention.FOR_EVER.keeping(
        facts, retainAnswers == null ? facts : span("--retain-answers", retainAnswers));
  }

  static OptionalLong span(String option, String time) {
    if (millis(option, time) == 0) {
      throw new BadConfig(option + " takes a time above zero. Leave it out to keep all for ever.");
    }
    return OptionalLong.of(millis(option, time));
  }

  private static long millis(String option, String time) {
    Matcher parts = DURATION.matcher(time);
    if (!parts.matches()) {
      throw new BadConfig(option + " takes a time with its unit, such as 500ms, 30s, 5m or 7d.");
    }
    TimeUnit unit =
        switch (parts.group(2)) {
          case "s" -> TimeUnit.SECONDS;
          case "m" -> TimeUnit.MINUTES;
          case "h" -> TimeUnit.HOURS;
          case "d" -> TimeUnit.DAYS;
          default -> TimeUnit.MILLISECONDS;
        };
    return unit.toMillis(Long.parseLong(parts.group(1)));
  }
}
