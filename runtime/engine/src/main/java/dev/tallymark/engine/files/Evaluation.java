package dev.tallymark.engine.files;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.FactFiles;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A program run on files, by the same engine that runs in a fleet. */
public final class Evaluation {
  // A name that a roster lacks is as far as the slowest depot, so one stands for them all.
  private static final Roster EVERY_DEPOT = new Roster(List.of(""));
  private static final long FUEL = 1 << 20;

  private final Program program;
  private final Plan plan;

  private Evaluation(Program program, Plan plan) {
    this.program = program;
    this.plan = plan;
  }

  public static Result<Evaluation> compile(Schema schema, Source source) {
    return Language.check(schema, source).then(program -> of(program, Time.NEVER));
  }

  private static Result<Evaluation> of(Program program, long since) {
    return Compiler.forGivenFacts(withSizesAsOutputs(program), since)
        .then(plan -> Result.of(new Evaluation(program, plan), List.of()));
  }

  /** If so, it has no end unless the depots are closed through a finite time. */
  public boolean readsTicks() {
    return plan.ticks();
  }

  /**
   * Writes the answers that are final once every depot is closed through a time. If it fails, it
   * has written none.
   *
   * @return how often a functor had no value
   */
  public long run(Path facts, Path answers, long since, long through, OutputStream console)
      throws IOException {
    Evaluation hiding =
        LateUnions.since(program, since).equals(program) ? this : of(program, since).orElseThrow();
    return hiding.runPlan(facts, answers, since, through, console);
  }

  private long runPlan(Path facts, Path answers, long since, long through, OutputStream console)
      throws IOException {
    var setup = new Engine.Setup(plan.schema(), plan.stages().getFirst(), inputs(facts), since);
    var streams = new ArrayList<StreamFile>();
    try (var sink = new Answers(plan, program.directives(), answers)) {
      openStreams(facts, streams);
      sink.open();
      Engine engine = Engines.create(setup, sink);
      feed(engine, streams, through);
      sink.publish(console);
      return engine.undefinedResults();
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    } finally {
      for (StreamFile stream : streams) {
        stream.close();
      }
    }
  }

  private Map<String, List<byte[]>> inputs(Path facts) throws IOException {
    var inputs = new HashMap<>(TableFiles.readAll(facts, plan.schema(), TimeRule.MILLISECONDS));
    Set<String> used =
        plan.stages().getFirst().tables().stream()
            .map(table -> table.relation().name())
            .collect(Collectors.toSet());
    for (Relation table : plan.schema().statics()) {
      if (used.contains(table.name()) && !FactFiles.exists(FactFiles.path(facts, table))) {
        inputs.put(table.name(), List.of());
      }
    }
    for (Directive input : program.directives()) {
      Relation relation = program.relation(input.relation());
      if (input.kind() == Directive.Kind.INPUT
          && relation.kind() instanceof Relation.Input
          && used.contains(relation.name())) {
        Path file = facts.resolve(input.filename());
        inputs
            .computeIfAbsent(relation.name(), _ -> new ArrayList<>())
            .addAll(FactFiles.read(file, relation, input.delimiter(), input.headers()));
      }
    }
    return inputs;
  }

  private void openStreams(Path facts, List<StreamFile> opened) throws IOException {
    boolean closesMatter =
        plan.stages().getFirst().tables().stream()
            .filter(table -> table.relation().kind() instanceof Relation.Derived)
            .flatMap(table -> table.complete().stream())
            .anyMatch(wait -> !wait.through().isEmpty());
    for (String name : plan.streams()) {
      int number = plan.schema().streamNumber(name);
      Relation stream = plan.schema().streams().get(number);
      Path file = FactFiles.path(facts, stream);
      if (FactFiles.exists(file)) {
        opened.add(
            new StreamFile(file, stream, plan.schema().layout(stream), number, closesMatter));
      }
    }
  }

  // The stream that is furthest behind goes next, so that none holds the others' state back.
  private void feed(Engine engine, List<StreamFile> streams, long through) throws IOException {
    Cut last = null;
    var unread = new ArrayList<>(streams);
    while (!unread.isEmpty()) {
      Collections.min(unread, Comparator.comparingLong(StreamFile::closed)).feedBlock(engine);
      unread.removeIf(StreamFile::hasEnded);
      Cut cut = cut(unread, through);
      if (!unread.isEmpty() && !Objects.equals(cut, last)) {
        engine.advance(cut);
        last = cut;
      }
      while (!unread.isEmpty() && !engine.run(FUEL)) {
        // There is nobody to yield to.
      }
    }
    Cut end = cut(List.of(), through);
    engine.advance(end);
    // What is left once it is finished is forgetting, which the end of the process does faster.
    while (!engine.run(FUEL) && engine.finished().orElse(null) != end) {
      // As above.
    }
  }

  private Cut cut(List<StreamFile> unread, long through) {
    long[] closes = new long[plan.schema().streams().size()];
    Arrays.fill(closes, through);
    long least = through;
    for (StreamFile stream : unread) {
      closes[stream.number()] = Math.min(through, stream.closed());
      least = Math.min(least, stream.closed());
    }
    // With no streams at all, a cut would call every tick known.
    return new Cut(
        EVERY_DEPOT,
        Math.max(1, closes.length),
        least == Time.FOR_EVER ? Time.NEVER : least,
        (stream, _) -> stream < closes.length ? closes[stream] : through);
  }

  private static Program withSizesAsOutputs(Program program) {
    Stream<String> counted =
        program.directives().stream()
            .filter(directive -> directive.kind() == Directive.Kind.PRINT_SIZE)
            .map(Directive::relation);
    return new Program(
        program.schema(),
        program.relations(),
        program.rules(),
        Stream.concat(program.outputs().stream(), counted).distinct().toList(),
        program.directives());
  }
}
