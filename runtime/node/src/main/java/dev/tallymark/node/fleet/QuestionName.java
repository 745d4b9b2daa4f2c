package dev.tallymark.node.fleet;

import java.util.Collection;
import java.util.Optional;

/**
 * The name of a program that runs only to answer one call of {@code ask} or {@code why}. No name
 * that an analyst may choose begins as these do.
 *
 * @param node the tally node that has the caller's connection
 * @param account the program that is charged for it, or {@link #ASK}
 */
public record QuestionName(String node, long nonce, String account) {
  /** The account of all one-off questions. It is no program's name either. */
  public static final String ASK = "(ask)";

  /** The source of a probe whose answers keep their tokens. Its caller discloses what it shows. */
  public static final String UNDISCLOSED_PROBE = "// undisclosed";

  private static final String MARK = "?";
  private static final String AFTER_MARK = "@";

  public static boolean isQuestion(String program) {
    return program.startsWith(MARK);
  }

  /** The account does not tell, since that of a dry run may be a program's too. */
  public static boolean isProbe(Deployment program) {
    return program.source().equals(UNDISCLOSED_PROBE)
        && isQuestion(program.name())
        && !account(program.name()).equals(ASK);
  }

  /** The questions that are under way. */
  public static Collection<Deployment> among(Fleet fleet) {
    return fleet.programs().subMap(MARK, AFTER_MARK).values();
  }

  /** Empty for the name of an analyst's program. */
  public static Optional<QuestionName> parse(String program) {
    String[] parts = program.split("\\?", -1);
    return isQuestion(program) && parts.length == 4 && parts[2].matches("[0-9a-f]{1,16}")
        ? Optional.of(new QuestionName(parts[1], Long.parseUnsignedLong(parts[2], 16), parts[3]))
        : Optional.empty();
  }

  /** The name under which a program's disclosures are recorded. */
  public static String account(String program) {
    return parse(program).map(QuestionName::account).orElse(program);
  }

  @Override
  public String toString() {
    return MARK + node + MARK + Long.toHexString(nonce) + MARK + account;
  }
}
