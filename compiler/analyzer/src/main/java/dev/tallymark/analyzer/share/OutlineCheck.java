package dev.tallymark.analyzer.share;

import dev.tallymark.analyzer.blind.TokenCheck;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.privacy.LeakCheck;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a depot checks before it runs a plan, by its own schema. The plan was made at a tally node,
 * which may be in an attacker's hands (I1).
 */
public final class OutlineCheck {
  private OutlineCheck() {}

  /** Empty if no private value can leave, and no blinded one but as a token. */
  public static Optional<String> refusal(Outline outline, Schema schema) {
    return Stream.concat(
            outline.extracts().stream().map(Extract::form),
            outline.remainder().map(Outline.Remainder::form).stream())
        .flatMap(form -> refusal(form, schema).stream())
        .findFirst()
        .map(
            why ->
                "this depot refuses its plan, which no compiler has made for this schema: " + why);
  }

  private static Optional<String> refusal(Form form, Schema schema) {
    try {
      Stage stage = form.stage(schema);
      if (!isWellFormed(stage)) {
        return Optional.of("its rules do not fit its relations");
      }
      return Stream.concat(
              LeakCheck.leaks(stage).stream(), TokenCheck.leaksAtDepots(stage, schema).stream())
          .findFirst()
          .map(Diagnostic::message);
    } catch (RuntimeException _) {
      // The form is any bytes at all, and reading it has changed nothing.
      return Optional.of("it cannot be read");
    }
  }

  /** The other checks go by names and positions, so each must mean one thing. */
  private static boolean isWellFormed(Stage stage) {
    var relations = new HashMap<String, Relation>();
    stage.tables().forEach(table -> relations.put(table.relation().name(), table.relation()));
    return relations.size() == stage.tables().size()
        && stage.strata().stream()
            .flatMap(List::stream)
            .map(Steps::asRule)
            .flatMap(
                rule -> Stream.concat(Stream.of(rule.head()), Literals.atoms(rule.body()).stream()))
            .allMatch(
                atom ->
                    relations.get(atom.relation()) instanceof Relation relation
                        && fits(atom, relation.columns()));
  }

  private static boolean fits(Literal.Atom atom, List<Column> columns) {
    return atom.arguments().size() == columns.size();
  }
}
