package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.privacy.BlindedTests;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.HashMap;
import java.util.List;

/**
 * The tests of blinded values that one person has ever run under one program's name. No depot can
 * count what those tell, so the catalog notes them before they run, and every ledger shows them.
 *
 * @param lastConstants a digest of those noted last, so that a repeated call adds none
 */
public record InferenceAccount(
    String program, String author, BlindedTests tests, long lastConstants) {
  /** Stands for the programs, and then the people, that there is no room to name. */
  static final String OTHERS = "(others)";

  // The tags of its numbers.
  private static final int CONSTANTS = 0;
  private static final int OPEN_VALUES = 1;
  private static final int TAKES_APART = 2;
  private static final int LAST_CONSTANTS = 3;

  /** No program's name has a space. */
  String key() {
    return program + " " + author;
  }

  InferenceAccount under(String otherProgram, String otherAuthor) {
    return new InferenceAccount(otherProgram, otherAuthor, tests, lastConstants);
  }

  /** The same kinds of test, with so many constants of this digest. */
  public InferenceAccount withConstants(long count, long digest) {
    var counted = new BlindedTests(count, tests.openValues(), tests.takesApart());
    return new InferenceAccount(program, author, counted, digest);
  }

  InferenceAccount plus(InferenceAccount more) {
    boolean addsConstants = more.tests.constants() > 0 && more.lastConstants != lastConstants;
    var added =
        new BlindedTests(
            addsConstants ? more.tests.constants() : 0,
            more.tests.openValues(),
            more.tests.takesApart());
    return new InferenceAccount(
        program, author, tests.plus(added), addsConstants ? more.lastConstants : lastConstants);
  }

  public Out write(Out out) {
    out.text(program).text(author);
    return out.list(
        List.of(
            new long[] {CONSTANTS, tests.constants()},
            new long[] {OPEN_VALUES, tests.openValues() ? 1 : 0},
            new long[] {TAKES_APART, tests.takesApart() ? 1 : 0},
            new long[] {LAST_CONSTANTS, lastConstants}),
        (field, to) -> to.natural(field[0]).signed(field[1]));
  }

  public static InferenceAccount read(In in) {
    String program = in.text();
    String author = in.text();
    var fields = new HashMap<Integer, Long>();
    for (long left = in.natural(); left > 0; left--) {
      fields.put(in.index(), in.signed());
    }
    var tests =
        new BlindedTests(
            fields.getOrDefault(CONSTANTS, 0L),
            fields.getOrDefault(OPEN_VALUES, 0L) != 0,
            fields.getOrDefault(TAKES_APART, 0L) != 0);
    return new InferenceAccount(program, author, tests, fields.getOrDefault(LAST_CONSTANTS, 0L));
  }
}
