package dev.tallymark.language.declare;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.SchemaAddition;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.text.Findings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Finds what a schema adds to the one in force, and refuses every other difference. */
public final class SchemaComparison {
  /** Every seal has a close for each stream and for its companion. */
  private static final int MAX_STREAMS = 128;

  private final Schema current;
  private final Schema wanted;
  private final Span start;
  private final Findings findings = new Findings();

  private SchemaComparison(Schema current, Schema wanted, Source source) {
    this.current = current;
    this.wanted = wanted;
    start = new Span(source, 0, 0);
  }

  /** {@code wanted} is what the source declares. */
  public static Result<SchemaAddition> addition(Schema current, Schema wanted, Source source) {
    var comparison = new SchemaComparison(current, wanted, source);
    return comparison.findings.result(Optional.of(comparison.compare()));
  }

  private SchemaAddition compare() {
    new TreeMap<>(current.types()).forEach(this::checkType);
    // A companion follows its stream, so its differences would only say the same again.
    for (int stream = 0; stream < current.streams().size(); stream += 2) {
      check(current.streams().get(stream));
    }
    current.statics().forEach(this::check);
    if (wanted.streams().size() > Math.max(2 * MAX_STREAMS, current.streams().size())) {
      findings.add(
          Diagnostic.error(
              "too-large", "a schema can grow to " + MAX_STREAMS + " streams", start, ""));
    }
    if (current.find("tick").isEmpty()
        && wanted.find("tick").orElse(null) instanceof Relation tick) {
      findings.add(
          Diagnostic.error(
                  "schema-change", "the name `tick` is taken", tick.span(), "choose another")
              .note(
                  "programs that use ticks would read this relation instead, once deployed again"));
    }
    var relations = new ArrayList<SchemaAddition.Columns>();
    for (Relation relation : wanted.relations().toList()) {
      Optional<Relation> old = current.find(relation.name());
      var names = new ArrayList<>(relation.columnNames());
      old.ifPresent(one -> names.removeAll(one.columnNames()));
      if (old.isEmpty() || !names.isEmpty()) {
        relations.add(new SchemaAddition.Columns(relation.name(), List.copyOf(names)));
      }
    }
    List<String> types =
        wanted.types().keySet().stream()
            .filter(name -> !current.types().containsKey(name))
            .sorted()
            .toList();
    List<String> lateStreams =
        wanted.lateness().keySet().stream()
            .filter(name -> !current.lateness().containsKey(name))
            .sorted()
            .toList();
    return new SchemaAddition(types, List.copyOf(relations), lateStreams);
  }

  private void checkType(String name, Type primitive) {
    if (wanted.types().get(name) != primitive) {
      refuse("the type `" + name + "` must stay, as a `" + Sort.nameOf(primitive) + "`", start);
    }
  }

  private void check(Relation old) {
    String name = "`" + old.name() + "`";
    Relation next = wanted.find(old.name()).orElse(null);
    if (next == null) {
      refuse(name + " is missing, and a relation cannot be removed or renamed", start);
      return;
    }
    if (!next.kind().equals(old.kind())) {
      refuse(name + " has another kind or `offsite` limit than before", next.span());
      return;
    }
    if (current.lateness().get(old.name()) instanceof Long millis
        && !millis.equals(wanted.lateness().get(old.name()))) {
      findings.add(
          Diagnostic.error(
                  "schema-change",
                  "the `late` of " + name + " cannot be changed or removed",
                  next.span(),
                  "")
              .help(
                  "leave it as it is. A program can state another, as in `.late %s 15m`"
                      .formatted(old.name())));
    }
    ColumnLayout before = current.layout(old);
    ColumnLayout after = wanted.layout(next);
    int previous = -1;
    for (int column : before.written()) {
      Column was = old.columns().get(column);
      String what = "the column `" + was.name() + "` of " + name;
      int at = next.columnNames().indexOf(was.name());
      if (at < 0) {
        refuse(what + " is missing, and a column cannot be removed or renamed", next.span());
      } else if (!next.columns().get(at).equals(was)) {
        refuse(what + " has another type or role than before", next.span());
      } else if (!after.defaultOf(at).equals(before.defaultOf(column))) {
        refuse(
            what + " has another default than before, which would change stored facts",
            next.span());
      } else if (at < previous) {
        refuse(what + " has moved, which would change what atoms and files mean", next.span());
      }
      previous = Math.max(previous, at);
    }
    for (int at = 0; at < next.columns().size(); at++) {
      String column = next.columns().get(at).name();
      if (!old.columnNames().contains(column) && after.defaultOf(at).isEmpty()) {
        findings.add(
            Diagnostic.error(
                    "schema-change",
                    "the new column `" + column + "` of " + name + " has no default",
                    next.span(),
                    "")
                .help("give the value that old facts are to have, as in `weight: number = 0`"));
      }
    }
  }

  private void refuse(String message, Span span) {
    findings.add(
        Diagnostic.error("schema-change", message, span, "")
            .help(
                "send the whole schema as it is, with only streams, static relations, columns and `late` added"));
  }
}
