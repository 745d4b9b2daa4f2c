package dev.tallymark.tally;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.disclose.DisclosureResult;
import dev.tallymark.tally.disclose.Disclosures;
import dev.tallymark.tally.replace.Workers;
import dev.tallymark.tally.twin.Preview;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Gathers what would be a program's answers if the depots that are behind had closed. It asks the
 * shards for a preview of each stage in turn, and carries the tuples between them itself, so that
 * no guess ever enters a flow. There may be very many rows, so it goes through them on a worker.
 */
final class HeldAnswers {
  /** Of tuples for one shard, so that a question always fits one message. */
  private static final long MAX_INPUT_BYTES = 2 << 20;

  private static final long BYTES_A_TUPLE = 48;

  /** A plan that fetches links is previewed once more for each step along them. */
  private static final int MAX_LINK_STEPS = 16;

  private record Identity(int output, ByteBuffer values) {}

  private final Inquiries inquiries;
  private final Workers workers;
  private final Planned planned;
  private final Tenure tenure;
  private final Disclosures disclosures;
  private final String asker;
  private final Consumer<Optional<Tally.Held>> done;
  private final List<List<Item.Derived>> inputs = new ArrayList<>();
  private final Map<Identity, Tally.HeldRow> rows = new LinkedHashMap<>();

  private final Set<Identity> links = new HashSet<>();
  private Map<Identity, Tally.HeldRow> rowsWithoutLinks = Map.of();
  private int linksPreviewed;
  private int linkSteps;
  private long supposed = Time.NEVER;

  HeldAnswers(
      Inquiries inquiries,
      Workers workers,
      Planned planned,
      Tenure tenure,
      Disclosures disclosures,
      String asker,
      Consumer<Optional<Tally.Held>> done) {
    this.disclosures = disclosures;
    this.asker = asker;
    this.inquiries = inquiries;
    this.workers = workers;
    this.planned = planned;
    this.tenure = tenure;
    this.done = done;
    IntStream.range(0, planned.shards()).forEach(_ -> inputs.add(new ArrayList<>()));
  }

  void gather() {
    ask(1, List.of());
  }

  private void ask(int stage, List<Long> closes) {
    if (stage == firstFetchingStage()) {
      rowsWithoutLinks = new LinkedHashMap<>(rows);
    }
    List<Preview.Question> questions =
        inputs.stream()
            .map(
                all ->
                    new Preview.Question(
                        stage,
                        closes,
                        all.stream().filter(item -> targetOf(item) == stage).toList()))
            .toList();
    inquiries.preview(
        planned.program(),
        questions,
        replies ->
            replies.ifPresentOrElse(all -> take(stage, all), () -> done.accept(Optional.empty())));
  }

  private void take(int stage, Collection<In> replies) {
    workers.map(List.of(replies), this::readAndFile, read -> goOn(stage, read.getFirst()));
  }

  private List<Preview> readAndFile(Collection<In> replies) {
    try {
      List<Preview> previews = replies.stream().map(Preview::read).toList();
      previews.forEach(preview -> preview.sent().forEach(this::file));
      return previews;
    } catch (In.Malformed _) {
      return List.of(new Preview(List.of(), List.of(), false));
    }
  }

  private void goOn(int stage, List<Preview> previews) {
    boolean complete =
        previews.stream().allMatch(Preview::complete)
            && inputs.stream().allMatch(HeldAnswers::fits);
    List<Long> closes = leastCloses(previews);
    supposed =
        planned.streams().stream()
            .mapToLong(stream -> stream < closes.size() ? closes.get(stream) : Time.NEVER)
            .min()
            .orElse(Time.NEVER);
    int next = stage + 1;
    if (links.size() > linksPreviewed || (!complete && stage >= firstFetchingStage())) {
      forgetWhatLackedLinks();
      complete &= ++linkSteps <= MAX_LINK_STEPS;
      next = firstFetchingStage();
    }
    // With only a part of its inputs, a later stage would count too few and negate too much.
    if (!complete || next == planned.plan().stages().size()) {
      disclose(List.copyOf(rows.values()), complete);
      return;
    }
    ask(next, closes);
  }

  /** By stream, the closes that every shard has supposed. */
  private static List<Long> leastCloses(List<Preview> previews) {
    return IntStream.range(
            0, previews.stream().mapToInt(one -> one.closes().size()).min().orElseThrow())
        .mapToObj(
            stream ->
                previews.stream().mapToLong(one -> one.closes().get(stream)).min().orElseThrow())
        .toList();
  }

  private int firstFetchingStage() {
    return planned.plan().fetchingStages().stream().findFirst().orElse(Integer.MAX_VALUE);
  }

  private boolean isLinkStage(int stage) {
    return planned.plan().linkStage().equals(OptionalInt.of(stage));
  }

  private void forgetWhatLackedLinks() {
    int first = firstFetchingStage();
    linksPreviewed = links.size();
    rows.keySet().retainAll(rowsWithoutLinks.keySet());
    inputs.forEach(
        all -> all.removeIf(item -> item.stage() >= first && !isLinkStage(item.stage())));
  }

  private void disclose(List<Tally.HeldRow> held, boolean complete) {
    disclosures.discloseRows(
        planned.program(),
        asker,
        held.stream().map(Tally.HeldRow::values).toList(),
        result -> {
          switch (result) {
            case DisclosureResult.Disclosed(List<byte[]> values) ->
                workers.map(
                    List.of(values),
                    all -> new Tally.Held(withValues(held, all), complete, supposed),
                    made -> done.accept(Optional.of(made.getFirst())));
            case DisclosureResult.Capped(String reason) ->
                done.accept(Optional.of(Tally.Held.capped(reason)));
            case DisclosureResult.Unavailable _ -> done.accept(Optional.empty());
          }
        });
  }

  private static List<Tally.HeldRow> withValues(List<Tally.HeldRow> held, List<byte[]> values) {
    // A token may turn out to stand for a constant that the program gives in the clear too.
    var distinct = new LinkedHashMap<List<Object>, Tally.HeldRow>();
    for (int i = 0; i < held.size(); i++) {
      Tally.HeldRow row = held.get(i);
      distinct.putIfAbsent(
          List.of(row.relation().name(), ByteBuffer.wrap(values.get(i))),
          new Tally.HeldRow(row.relation(), values.get(i), row.awaits()));
    }
    return List.copyOf(distinct.values());
  }

  private void file(Preview.Sent sent) {
    Item.Derived item = sent.item();
    Send send = planned.send(item.stage(), item.send());
    if (send instanceof Send.Answer answer) {
      if (!isOwed(item.tuple().stamp())) {
        return;
      }
      byte[] values = item.tuple().values();
      rows.putIfAbsent(
          new Identity(answer.output(), ByteBuffer.wrap(values)),
          new Tally.HeldRow(planned.plan().outputs().get(answer.output()), values, sent.awaits()));
    } else if (isLinkStage(targetOf(item))) {
      var request =
          new Item.Derived(item.program(), item.stage(), item.send(), item.tuple().withoutOrigin());
      planned.route(send, item.tuple(), shard -> inputs.get(shard).add(request));
    } else if (!isLinkStage(item.stage())
        || links.add(new Identity(item.send(), ByteBuffer.wrap(item.tuple().values())))) {
      planned.route(send, item.tuple(), shard -> inputs.get(shard).add(item));
    }
  }

  /** A plan whose rows fix their stamps derives some from before its start, and after its end. */
  private boolean isOwed(long stamp) {
    return planned.program().withTenure(tenure).owes(stamp);
  }

  private int targetOf(Item.Derived item) {
    return switch (planned.send(item.stage(), item.send())) {
      case Send.ByKey byKey -> byKey.stage();
      case Send.Broadcast broadcast -> broadcast.stage();
      case Send.Answer _ -> -1;
    };
  }

  private static boolean fits(List<Item.Derived> items) {
    return items.stream()
            .mapToLong(
                item ->
                    BYTES_A_TUPLE + item.tuple().values().length + item.tuple().need().nameBytes())
            .sum()
        <= MAX_INPUT_BYTES;
  }
}
