package dev.tallymark.analyzer.privacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What a program can find out about protected values with none of them being disclosed. A guess is
 * the fingerprint of a constant, so that the same one in another program does not count again.
 *
 * @param openValues whether a blinded value is matched with a table, or a column that is not
 *     blinded
 * @param takesApart the text of a part of a rule that uses a blinded value other than whole
 */
public record Guesses(
    List<Long> atPrivate, List<Long> atBlinded, boolean openValues, Optional<String> takesApart) {
  public static final Guesses NONE = new Guesses(List.of(), List.of(), false, Optional.empty());

  /** A rule that no output depends on, as many of a module's are, never runs. */
  public static Guesses of(Program written) {
    Set<String> used = Dependencies.of(written).beneath(written.outputs(), _ -> false);
    List<Rule> rules =
        written.rules().stream().filter(rule -> used.contains(rule.head().relation())).toList();
    var program =
        new Program(
            written.schema(), written.relations(), rules, written.outputs(), written.directives());
    var blinded = new BlindedUses(program);
    List<Term> atPrivate =
        PrivateGuesses.of(program).byColumn().values().stream()
            .flatMap(Collection::stream)
            .toList();
    return new Guesses(
        fingerprints("private ", atPrivate),
        fingerprints("blinded ", blinded.constants()),
        blinded.meetsOpenValues(),
        blinded.takesApart());
  }

  public BlindedTests blindedTests() {
    return new BlindedTests(atBlinded.size(), openValues, takesApart.isPresent());
  }

  private static List<Long> fingerprints(String kind, List<Term> constants) {
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      return constants.stream()
          .map(
              constant ->
                  ByteBuffer.wrap(sha.digest((kind + textOf(constant)).getBytes(UTF_8))).getLong())
          .distinct()
          .sorted()
          .toList();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Different terms have different texts, whatever their symbols hold. */
  private static String textOf(Term term) {
    return switch (term) {
      case Term.Symbol(String value) -> "s" + value.length() + ":" + value;
      case Term.Numeric(long bits, var type) -> "n" + type.name() + bits;
      case Term.Variable variable -> "v" + variable.name();
      case Term.Call call ->
          "c"
              + call.functor().name()
              + call.type().name()
              + call.arguments().stream().map(Guesses::textOf).toList();
    };
  }
}
