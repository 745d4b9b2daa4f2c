package dev.tallymark.cli.trial;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An analyst's tests of one program. docs/cli.md describes the format.
 *
 * @param lines those that are not blank or comments, without {@code program} and {@code schema}
 */
record TestFile(Optional<String> program, Optional<String> schema, List<Line> lines) {
  private static final Pattern CODE =
      Pattern.compile("(?:\"(?:\\\\.|[^\"\\\\])*+\"|[^/]|/(?!/))*+");
  private static final Pattern CLOSE =
      Pattern.compile("(?:(?!at )(.+?) )??(?:at (.+?) )?(?:through (.+)|for ever)");

  /** {@code word} is empty if the line is an atom. */
  record Line(int number, String word, String rest) {}

  /** Its steps begin with those above the file's first test. */
  record Case(int line, String name, List<Step> steps) {}

  static TestFile read(String text) {
    var lines = new ArrayList<Line>();
    var files = new HashMap<String, String>();
    int number = 0;
    for (String whole : text.lines().toList()) {
      number++;
      Matcher code = CODE.matcher(whole);
      String line = code.lookingAt() ? code.group().strip() : "";
      String[] parts =
          line.matches("[\\w.]+\\s*[({].*") && !line.startsWith("test ")
              ? new String[] {"", line}
              : (line + " ").split("\\s+", 2);
      if (parts[0].equals("program") || parts[0].equals("schema")) {
        if (files.put(parts[0], parts[1].strip()) != null) {
          throw new Mistake(number, "a file names one " + parts[0]);
        }
      } else if (!line.isEmpty()) {
        lines.add(new Line(number, parts[0], parts[1].strip()));
      }
    }
    return new TestFile(
        Optional.ofNullable(files.get("program")), Optional.ofNullable(files.get("schema")), lines);
  }

  List<Case> cases(Plan plan) {
    var cases = new ArrayList<Case>();
    var common = new ArrayList<Step>();
    for (Line line : lines) {
      if (line.word.equals("test")) {
        cases.add(new Case(line.number, line.rest, new ArrayList<>(common)));
      } else {
        (cases.isEmpty() ? common : cases.getLast().steps).add(step(line, plan));
      }
    }
    if (cases.isEmpty()) {
      throw new Mistake(1, "there is no test here. One begins with a line `test WHAT IT SHOWS`");
    }
    return cases;
  }

  private static Step step(Line line, Plan plan) {
    return switch (line.word) {
      case "" -> fact(line, plan.schema());
      case "depots" -> new Step.Depots(line.number, names(line.rest));
      case "since" -> new Step.Since(line.number, new Atoms(line.number).time(line.rest));
      case "close" -> close(line, plan.schema());
      case "expect" -> expectation(line, plan.outputs());
      default ->
          throw new Mistake(
              line.number,
              "a line is a fact, or begins with test, close, expect, depots, since, program or schema");
    };
  }

  private static Step fact(Line line, Schema schema) {
    List<Relation> inputs =
        schema
            .relations()
            .filter(one -> !one.isReference() || schema.references().contains(one))
            .toList();
    Atom atom = new Atoms(line.number).atom(line.rest, inputs, "a relation of the schema");
    if (atom.relation().isReference()) {
      return new Step.Fact(line.number, ReferenceChanges.completed(atom, line.number));
    }
    for (Column.Role role : List.of(Column.Role.OWNER, Column.Role.CLOCK)) {
      int column = atom.relation().indexOf(role);
      if (column >= 0 && atom.values().get(column).isEmpty()) {
        throw new Mistake(
            line.number,
            "this fact needs its `" + atom.relation().columns().get(column).name() + "`");
      }
    }
    return new Step.Fact(line.number, atom.filled());
  }

  private static Step close(Line line, Schema schema) {
    Matcher close = CLOSE.matcher(line.rest.replaceAll("\\s+", " "));
    if (!close.matches()) {
      throw new Mistake(
          line.number, "write `close [STREAMS] [at DEPOTS] through TIME`, or end with `for ever`");
    }
    var streams = new ArrayList<Integer>();
    for (String name : names(close.group(1))) {
      if (schema.streamNumber(name) < 0) {
        throw new Mistake(
            line.number,
            "there is no stream `" + name + "`. For a depot, write `close at " + name + "`");
      }
      streams.add(schema.streamNumber(name));
    }
    return new Step.Close(
        line.number,
        streams,
        names(close.group(2)),
        close.group(3) == null ? Time.FOR_EVER : new Atoms(line.number).time(close.group(3)));
  }

  private static Step expectation(Line line, List<Relation> outputs) {
    String rest = line.rest;
    if (rest.equals("nothing")) {
      return new Step.Nothing(line.number);
    }
    if (rest.startsWith("waiting for ")) {
      String depots = rest.substring("waiting for ".length());
      return new Step.WaitingFor(
          line.number, new TreeSet<>(depots.equals("nobody") ? List.of() : names(depots)));
    }
    boolean notYet = rest.startsWith("not yet ");
    Atom pattern =
        new Atoms(line.number)
            .atom(
                notYet ? rest.substring("not yet ".length()) : rest,
                outputs,
                "an output of the program");
    return notYet ? new Step.NotYet(line.number, pattern) : new Step.Answer(line.number, pattern);
  }

  private static List<String> names(@Nullable String text) {
    return text == null
        ? List.of()
        : Stream.of(text.split("[\\s,\"]+")).filter(name -> !name.isEmpty()).toList();
  }
}
