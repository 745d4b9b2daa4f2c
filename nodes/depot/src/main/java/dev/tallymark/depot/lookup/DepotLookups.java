package dev.tallymark.depot.lookup;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookup.FactSelector;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.share.Form;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.analyzer.share.OutlineCheck;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.token.Blinder;
import dev.tallymark.engine.token.Token;
import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Host;
import dev.tallymark.node.Watchdog;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.node.lookup.BoundedEngine;
import dev.tallymark.node.lookup.LinkedValue;
import dev.tallymark.node.lookup.LookupOutcome;
import dev.tallymark.node.lookup.LookupOutcome.Derived;
import dev.tallymark.node.lookup.LookupOutcome.NotServed;
import dev.tallymark.node.lookup.LookupOutcome.Sent;
import dev.tallymark.node.lookup.LookupRequest;
import dev.tallymark.node.lookup.LookupRound;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a depot's lookups, on one thread. It keeps nothing of one but the index. */
public final class DepotLookups {
  private static final Logger LOG = LoggerFactory.getLogger(DepotLookups.class);

  private record Numbered(int number, LookupJob job) {}

  private final FileStore folder;
  private final Watchdog watchdog;
  private final Genesis genesis;
  private final Roster alone;
  private final Optional<TokenCipher> cipher;
  private final Blinder blinder;
  private final LookupLimits limits;
  private @Nullable SymbolIndex index;

  /** Of all lookups so far. */
  private long work;

  public DepotLookups(
      Host host, Genesis genesis, String depot, Optional<TokenCipher> key, LookupLimits limits) {
    folder = folderOf(host);
    watchdog = host.watchdog();
    this.genesis = genesis;
    alone = new Roster(List.of(depot));
    cipher = key.map(TokenCipher::copy);
    blinder = new Blinder(key);
    this.limits = limits;
  }

  /** Whether an earlier run of this node has built one. */
  public static boolean hasIndex(Host host) {
    return !folderOf(host).list().isEmpty();
  }

  private static FileStore folderOf(Host host) {
    return host.files().folder("symbols");
  }

  /** Indexes some more of the log, and says whether another step would get further. */
  public boolean indexSome(LogView log) {
    return withIndex(log, open -> open.follow(log) == SymbolIndex.State.BEHIND).orElse(true);
  }

  /** {@code end} has the closes of that view of the log. */
  public List<LookupOutcome> serve(LookupRound round, LogView log, LogEnd end) {
    return withIndex(
            log,
            open ->
                switch (open.follow(log)) {
                  case CURRENT -> serve(round, log, end, open);
                  case BEHIND -> all(NotServed.LATER, round);
                  case STUCK -> all(NotServed.DECLINED, round);
                })
        .orElseGet(() -> all(NotServed.LATER, round));
  }

  /** Among the entries that are indexed so far. Empty if the index cannot tell. */
  public Optional<EntryFinder.Found> findEntries(List<EntryFinder.Facts> wanted, LogView log) {
    return withIndex(log, open -> open.findEntries(wanted, log)).flatMap(found -> found);
  }

  public static List<LookupOutcome> all(LookupOutcome outcome, LookupRound round) {
    return Collections.nCopies(round.requests().size(), outcome);
  }

  /** Empty if a file was damaged. The index is then built again. */
  private <T> Optional<T> withIndex(LogView log, Function<SymbolIndex, T> task) {
    try {
      if (index == null) {
        index = new SymbolIndex(folder, genesis::schema, limits, log);
      }
      return Optional.of(task.apply(index));
    } catch (DamagedFile | InternalError thrown) {
      if (!DamagedFile.isShownBy(thrown)) {
        throw thrown;
      }
      LOG.warn("the index of symbols is damaged, and is built again: {}", thrown.getMessage());
      index = null;
      folder.list().forEach(folder::delete);
      return Optional.empty();
    }
  }

  /** The cheapest go first, so that a few costly ones cannot hold the others up for long. */
  private List<LookupOutcome> serve(LookupRound round, LogView log, LogEnd end, SymbolIndex open) {
    var outcomes = new ArrayList<>(all(NotServed.DECLINED, round));
    var jobs = new ArrayList<Numbered>();
    for (int number = 0; number < outcomes.size(); number++) {
      if (begin(round.requests().get(number), log, open) instanceof LookupJob job && job.search()) {
        jobs.add(new Numbered(number, job));
      }
    }
    jobs.sort(Comparator.comparingInt(one -> one.job.entries()));
    long enough = work + limits.workARound();
    for (Numbered one : jobs) {
      if (one.job.entries() == 0) {
        outcomes.set(one.number, Derived.NOTHING);
      } else if (work >= enough || awaitsClose(one.job.request, end)) {
        outcomes.set(one.number, NotServed.LATER);
      } else {
        finish(one.job, end, round.maxBytes()).ifPresent(made -> outcomes.set(one.number, made));
        work += one.job.work();
      }
    }
    return outcomes;
  }

  /** The request was made at a tally node, which may be in an attacker's hands (I1). */
  private @Nullable LookupJob begin(LookupRequest request, LogView log, SymbolIndex open) {
    Schema schema = genesis.schema();
    if (!log.hasAllSince(request.since())
        || !FactSelector.areAllowed(request.selectors(), schema)) {
      return null;
    }
    var linked = new ArrayList<LinkedValue>();
    for (LinkedValue one : request.linked()) {
      Optional<?> symbol =
          one.value() instanceof Token token
              ? cipher.filter(_ -> isBlinded(one, request)).flatMap(key -> key.reveal(token))
              : Optional.of(one.value());
      if (symbol.isEmpty()) {
        return null;
      }
      linked.add(new LinkedValue(one.link(), symbol.get()));
    }
    return new LookupJob(request, linked, schema, open, log, limits);
  }

  private boolean isBlinded(LinkedValue one, LookupRequest request) {
    return request.selectors().stream()
        .skip(one.link().selector())
        .findFirst()
        .flatMap(selector -> selector.roleOf(one.link().column(), genesis.schema()))
        .equals(Optional.of(Column.Role.BLINDED));
  }

  private static boolean awaitsClose(LookupRequest request, LogEnd end) {
    return request.through() != Time.FOR_EVER
        && request.selectors().stream()
            .allMatch(it -> end.closeOf(it.stream()) < request.through());
  }

  private Optional<LookupOutcome> finish(LookupJob job, LogEnd end, int maxBytes) {
    return job.followLinks()
        .flatMap(
            further ->
                further.isEmpty()
                    ? evaluate(job, end, maxBytes)
                    : Optional.of(
                        new LookupOutcome.Linked(
                            further.stream().map(one -> blinded(one, job.request)).toList())));
  }

  private Optional<LookupOutcome> evaluate(LookupJob job, LogEnd end, int maxBytes) {
    Schema schema = genesis.schema();
    Outline outline = job.request.stage();
    if (outline.remainder().isEmpty() || OutlineCheck.refusal(outline, schema).isPresent()) {
      return Optional.empty();
    }
    Form form = outline.remainder().get().form();
    Stage stage = form.stage(schema);
    if (watchdog.verdict(form.id()).isPresent() || !knowsTablesOf(stage)) {
      return Optional.empty();
    }
    var setup = new Engine.Setup(schema, stage, genesis.statics(), job.request.since());
    var bounds =
        new BoundedEngine.Limits(
            Math.min(limits.workALookup(), genesis.quotas().atDepot().work()),
            limits.stateBytes(),
            Math.min(maxBytes, limits.stateBytes()));
    return watchdog
        .watch(form.id(), 0, () -> run(job, new BoundedEngine(setup, bounds), end))
        .map(derived -> blinded(derived, stage));
  }

  private boolean knowsTablesOf(Stage stage) {
    return stage.tables().stream()
        .filter(table -> table.relation().kind() instanceof Relation.Static)
        .map(table -> table.relation().name())
        .allMatch(
            name -> RunScope.relationOf(name).equals(name) || genesis.knownStatics().has(name));
  }

  private Optional<Derived> run(LookupJob job, BoundedEngine engine, LogEnd end) {
    boolean isWhole = job.readFacts((stream, fact) -> engine.give(it -> it.fact(stream, fact)));
    Cut.Closes closes = (stream, _) -> Math.min(job.request.through(), end.closeOf(stream));
    var cut = new Cut(alone, genesis.schema().streams().size(), Time.NEVER, closes);
    Optional<Derived> derived = isWhole ? engine.finish(cut) : Optional.empty();
    work += engine.work();
    return derived;
  }

  private LinkedValue blinded(LinkedValue one, LookupRequest request) {
    return isBlinded(one, request)
        ? new LinkedValue(one.link(), cipher.orElseThrow().blind((String) one.value()))
        : one;
  }

  private LookupOutcome blinded(Derived derived, Stage stage) {
    int[][] columns = Blinder.columnsOf(stage);
    try {
      return new Derived(
          derived.tuples().stream()
              .map(sent -> new Sent(sent.send(), blinder.blind(sent.tuple(), columns[sent.send()])))
              .toList(),
          derived.undefinedResults());
    } catch (Runaway _) {
      return NotServed.DECLINED;
    }
  }
}
