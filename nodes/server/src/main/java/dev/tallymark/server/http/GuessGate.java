package dev.tallymark.server.http;

import dev.tallymark.analyzer.privacy.BlindedTests;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.InferenceAccount;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds what an analyst learns of protected values through which rows a program selects, across
 * all of their programs and questions. An admin may read the facts themselves, and has no bound,
 * but the ledgers show what anybody's rules can learn.
 */
final class GuessGate {
  private GuessGate() {}

  /** Goes on once the catalog has charged the guesses and noted the tests of blinded values. */
  static void pass(Session<Tally> session, String program, Guesses guesses, Runnable then) {
    pass(session, new InferenceNotes(), program, guesses, then);
  }

  /** The same for a call that is often made, whose constants may have been noted in advance. */
  static void pass(
      Session<Tally> session,
      InferenceNotes notes,
      String program,
      Guesses guesses,
      Runnable then) {
    if (!guesses.blindedTests().equals(BlindedTests.NONE)) {
      session.exchange().remarks().set("blinded_tests", BlindingCalls.json(guesses.blindedTests()));
    }
    charge(session, program, guesses, () -> note(session, notes, program, guesses, then));
  }

  private static void note(
      Session<Tally> session,
      InferenceNotes notes,
      String program,
      Guesses guesses,
      Runnable then) {
    long digest = guesses.atBlinded().stream().mapToLong(Long::longValue).sum();
    var more =
        new InferenceAccount(
            program, session.exchange().bearer().name(), guesses.blindedTests(), digest);
    session.<Boolean>await(
        (machines, done) -> notes.note(machines.catalog(), more, done),
        isNoted -> {
          if (!isNoted) {
            throw Problem.noQuorum();
          }
          then.run();
        });
  }

  /** Goes on once the catalog has charged the guesses, and otherwise refuses the call. */
  static void charge(Session<Tally> session, String program, Guesses guesses, Runnable then) {
    if (session.exchange().bearer().isAdmin()) {
      then.run();
      return;
    }
    String author = session.exchange().bearer().name();
    Blinding blinding = session.ask(machines -> machines.catalog().current().blinding());
    var made = new ArrayList<>(guesses.atPrivate());
    if (blinding.isCapped(author, program)) {
      if (guesses.takesApart().isPresent()) {
        throw new Problem(
            403,
            ("A cap bounds the blinded values that you may have disclosed, so rules that you run may only"
                    + " output such a value whole, or test it for equality with a stored value or a"
                    + " constant. This does more: %s")
                .formatted(guesses.takesApart().get()));
      }
      made.addAll(guesses.atBlinded());
    }
    List<Long> fresh = blinding.newGuesses(author, made);
    if (fresh.isEmpty()) {
      then.run();
      return;
    }
    session.<Catalog.Outcome>await(
        (machines, done) ->
            machines.catalog().propose(new Change.ChargeGuesses(author, fresh), done),
        outcome -> {
          switch (outcome) {
            case CHANGED, ALREADY_SO -> then.run();
            case UNKNOWN -> throw Problem.noQuorum();
            case REFUSED ->
                throw new Problem(
                    403,
                    ("This would match %d more constants with protected values, which passes your"
                            + " limit of guesses. GET /v1/blinding shows it, and the admin can raise it.")
                        .formatted(fresh.size()));
          }
        });
  }
}
