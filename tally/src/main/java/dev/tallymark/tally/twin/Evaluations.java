package dev.tallymark.tally.twin;

import dev.tallymark.node.Blob;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.exchange.Finished;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The programs of one twin, as of one version of the catalog. */
final class Evaluations {
  private static final Logger LOG = LoggerFactory.getLogger(Evaluations.class);

  private final Function<Deployment, Planned> plans;
  private final Evaluation.Outlet outlet;
  private final TreeMap<Long, Evaluation> running = new TreeMap<>();
  private final TreeMap<Long, Suspended> suspended = new TreeMap<>();
  private long version;

  Evaluations(Function<Deployment, Planned> plans, Evaluation.Outlet outlet) {
    this.plans = plans;
    this.outlet = outlet;
  }

  long version() {
    return version;
  }

  List<Long> ids() {
    return List.copyOf(running.keySet());
  }

  Collection<Evaluation> all() {
    return running.values();
  }

  Optional<Evaluation> get(long program) {
    return Optional.ofNullable(running.get(program));
  }

  Collection<Suspended> suspended() {
    return suspended.values();
  }

  /** A copy of the catalog may be older than the checkpoint, and then it changes nothing. */
  void follow(Fleet fleet) {
    if (fleet.version() < version) {
      return;
    }
    version = fleet.version();
    running.keySet().removeIf(fleet::hasRemoved);
    suspended.keySet().removeIf(fleet::hasRemoved);
    for (Deployment program : fleet.programs().values()) {
      if (!running.containsKey(program.id()) && !suspended.containsKey(program.id())) {
        try {
          start(program, Collections.emptyIterator());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  /** False, with nothing taken, if some item is of a program that is newer than this twin. */
  boolean take(List<Item> items) {
    if (items.stream()
        .anyMatch(item -> item instanceof Item.Derived derived && derived.program() > version)) {
      return false;
    }
    for (Item item : items) {
      if (item instanceof Item.Derived derived
          && running.get(derived.program()) instanceof Evaluation evaluation) {
        evaluation.take(derived);
      }
    }
    return true;
  }

  void sealed(int shard, List<Finished> stages) {
    stages.forEach(
        stage -> get(stage.program()).ifPresent(evaluation -> evaluation.sealed(shard, stage)));
  }

  /** Gives each program a slice, and says whether all are at rest. */
  boolean work() {
    boolean done = true;
    for (var each = running.values().iterator(); each.hasNext(); ) {
      Evaluation evaluation = each.next();
      done &= evaluation.work();
      if (evaluation.runaway().isPresent()) {
        Deployment program = evaluation.program();
        LOG.warn("suspended {}: {}", program.name(), evaluation.runaway().get());
        suspended.put(program.id(), new Suspended(program.id(), evaluation.runaway().get()));
        each.remove();
      }
    }
    return done;
  }

  long backlog() {
    return running.values().stream().mapToLong(Evaluation::backlog).sum();
  }

  Stream<Blob.Section> sections() {
    var programs =
        new Out()
            .natural(version)
            .list(
                running.values(),
                (evaluation, out) -> {
                  Deployment program = evaluation.program();
                  out.natural(program.id())
                      .text(program.name())
                      .text(program.source())
                      .signed(program.since());
                });
    programs.list(suspended.values(), Suspended::write);
    return Stream.concat(
        Stream.of(out -> out.write(programs.toBytes())),
        running.values().stream().flatMap(Evaluation::sections));
  }

  void restore(Iterator<InputStream> sections) throws IOException {
    var in = new In(sections.next().readAllBytes());
    version = in.natural();
    for (Deployment program :
        in.list(_ -> new Deployment(in.natural(), in.text(), in.text(), in.signed()))) {
      start(program, sections);
    }
    in.list(Suspended::read).forEach(one -> suspended.put(one.program(), one));
  }

  private void start(Deployment program, Iterator<InputStream> saved) throws IOException {
    running.put(program.id(), new Evaluation(plans.apply(program), outlet, saved));
  }
}
