package dev.tallymark.server.http;

import dev.tallymark.analyzer.privacy.BlindedTests;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.InferenceAccount;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Has the catalog note tests of blinded values before they run. Each question about a parcel tries
 * a new constant, and every change of the catalog reaches every node. So for somebody who asks much
 * it notes constants in advance, and the count is then up to a quarter too high, but never too low.
 */
final class InferenceNotes {
  /** So many of an account's constants are noted one by one. */
  private static final int EXACT_CONSTANTS = 32;

  private static final int MAX_IN_ADVANCE = 1 << 16;
  private static final int ACCOUNTS_KEPT = 10_000;

  /**
   * So many constants may be tried while a note is under way, before another is made in advance.
   */
  private static final int MAX_MEANWHILE = 256;

  private static final class Credit {
    long tried;
    long left;
    long nextAdvanceAt = EXACT_CONSTANTS;

    /** A catalog that shows fewer has gone back in time, and no longer covers what is left. */
    long noted;
  }

  private final LinkedHashMap<List<String>, Credit> credits = new LinkedHashMap<>(16, 0.75f, true);

  /** Calls back once, and says whether the catalog's count now covers these tests. */
  void note(Catalog catalog, InferenceAccount more, Consumer<Boolean> done) {
    Blinding blinding = catalog.current().blinding();
    if (more.tests().equals(BlindedTests.NONE) || blinding.hasNoted(more)) {
      done.accept(true);
      return;
    }
    Credit credit = creditOf(more);
    long constants = more.tests().constants();
    credit.tried += constants;
    if (blinding.constantsNotedFor(more) < credit.noted) {
      credit.left = 0;
    }
    if (credit.left >= constants && blinding.hasNoted(more.withConstants(0, 0))) {
      credit.left -= constants;
      done.accept(true);
      return;
    }
    long advance =
        credit.tried < credit.nextAdvanceAt ? 0 : Math.min(credit.tried / 4, MAX_IN_ADVANCE);
    if (advance > 0) {
      credit.nextAdvanceAt = credit.tried + Math.min(advance, MAX_MEANWHILE);
    }
    // The catalog takes a note with the digest of the last for a repeat.
    InferenceAccount note =
        advance == 0
            ? more
            : more.withConstants(constants + advance, ThreadLocalRandom.current().nextLong());
    catalog.propose(
        new Change.NoteInferences(note),
        outcome -> {
          boolean isNoted =
              outcome == Catalog.Outcome.CHANGED || outcome == Catalog.Outcome.ALREADY_SO;
          if (isNoted) {
            credit.left += advance;
            credit.noted = catalog.current().blinding().constantsNotedFor(more);
          }
          done.accept(isNoted);
        });
  }

  private Credit creditOf(InferenceAccount account) {
    if (credits.size() > ACCOUNTS_KEPT) {
      credits.pollFirstEntry();
    }
    return credits.computeIfAbsent(List.of(account.program(), account.author()), _ -> new Credit());
  }
}
