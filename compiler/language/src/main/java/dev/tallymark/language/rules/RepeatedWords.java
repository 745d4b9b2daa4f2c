package dev.tallymark.language.rules;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.syntax.Expr;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tells a word that lacks its quotes several times, as {@code status: delivered} in two atoms, from
 * a variable that joins them. See journal/bugs/m25-two-slips-got-no-warning.md for what is exempt.
 */
final class RepeatedWords {
  private static final Pattern NUMBERED_LETTER = Pattern.compile("[a-z]\\d{1,2}");
  private static final Pattern CODE = Pattern.compile("[A-Za-z]+\\d{3,}");

  /** The names of the columns that say who or what a fact is about. Rules do join on those. */
  private final Set<String> keys = new HashSet<>();

  RepeatedWords(Schema schema) {
    for (Relation stream : schema.streams()) {
      if (stream.kind() instanceof Relation.Stream kind) {
        keys.addAll(kind.key());
      }
      stream.columns().stream()
          .filter(column -> column.type() == Type.SYMBOL && column.role() != Column.Role.OWNER)
          .limit(1)
          .forEach(column -> keys.add(column.name()));
      stream.columns().stream()
          .filter(column -> column.role() != Column.Role.PLAIN)
          .forEach(column -> keys.add(column.name()));
    }
  }

  /** The places are all the uses of one variable. */
  Optional<Diagnostic> warningOf(List<LoneVariables.Place> places) {
    Expr.Variable word = places.getFirst().variable();
    String name = word.name();
    // In `status: now, now = s` an atom binds it, and the test uses it.
    long tests =
        places.stream().filter(place -> place.kind() == LoneVariables.Kind.EQUALITY).count();
    if ((tests > 0 && tests < places.size())
        || !places.stream().allMatch(place -> isUnlikelyToJoin(name, place))) {
      return Optional.empty();
    }
    return Optional.of(
        Diagnostic.warning(
                "lone-variable",
                "`%s` is a variable, so it matches any value that is the same in all its places"
                    .formatted(name),
                word.span(),
                "a variable, not a symbol")
            .help(
                "for the symbol, write `\"%s\"`; for a join on any value, write `_%s`"
                    .formatted(name, name)));
  }

  private boolean isUnlikelyToJoin(String name, LoneVariables.Place place) {
    String lower = name.toLowerCase(Locale.ROOT);
    return switch (place.kind()) {
      case OTHER_COLUMN -> CODE.matcher(name).matches();
      case EQUALITY -> !NUMBERED_LETTER.matcher(name).matches() && !lower.startsWith("same");
      case STREAM_COLUMN ->
          keys.contains(place.matched())
              ? CODE.matcher(name).matches()
              : !NUMBERED_LETTER.matcher(name).matches()
                  && !lower.startsWith("same")
                  && !lower.contains(place.matched().toLowerCase(Locale.ROOT));
    };
  }
}
