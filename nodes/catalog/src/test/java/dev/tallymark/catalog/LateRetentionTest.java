package dev.tallymark.catalog;

import static dev.tallymark.node.fleet.Change.Retain.Call.NONE;
import static dev.tallymark.node.fleet.Change.Retain.Call.TAGGED;
import static dev.tallymark.node.fleet.Change.Retain.Call.UNTAGGED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.EntityTags;
import dev.tallymark.node.fleet.Precondition;
import dev.tallymark.node.fleet.Resource;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.seal.In;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A call that was given up does not shorten the retention after a later one was confirmed. */
class LateRetentionTest {
  private static final Change.Caller ADMIN = new Change.Caller("admin", true, Optional.empty());
  private static final long FOR_EVER = 0;

  private final Ledger ledger = new Ledger(new Cluster(1, 3, 1).newest());
  private long ids;

  @Test
  void aCallWithNoTagShortensOnlyWhatNoCallHasSet() {
    assertThat(untagged(30, 30)).isEqualTo(Outcome.CHANGED);

    assertThat(untagged(1, 30)).isEqualTo(Outcome.REFUSED);
    assertThat(untagged(FOR_EVER, 1)).isEqualTo(Outcome.REFUSED);
    assertThat(ledger.fleet().retention().spans()).containsExactly(30L, 30L);
    assertThat(untagged(31, FOR_EVER)).isEqualTo(Outcome.CHANGED);
    assertThat(tagged(tag(), 1, 1)).isEqualTo(Outcome.CHANGED);
  }

  @Test
  void aCallForWhatIsInForceVoidsTheCallsBeforeIt() {
    String givenUp = tag();
    untagged(FOR_EVER, FOR_EVER);

    assertThat(untagged(1, 1)).isEqualTo(Outcome.REFUSED);
    assertThat(tagged(givenUp, 1, 1)).isEqualTo(Outcome.REFUSED);
    assertThat(ledger.fleet().retention().spans()).isEmpty();
  }

  @Test
  void soDoesOneThatIsRepeatedWithItsOldTag() {
    String read = tag();
    tagged(read, 7, 7);
    String givenUp = tag();

    assertThat(tagged(read, 7, 7)).isEqualTo(Outcome.CHANGED);
    assertThat(tagged(givenUp, 1, 1)).isEqualTo(Outcome.REFUSED);
    assertThat(ledger.fleet().retention().spans()).containsExactly(7L, 7L);
  }

  @Test
  void entriesOfEarlierFormatsAreReplayedAsTheyWereDecided() {
    assertThat(logged(Optional.empty(), 30, 30, NONE)).isEqualTo(Outcome.CHANGED);
    assertThat(logged(Optional.empty(), 30, 30, NONE)).isEqualTo(Outcome.ALREADY_SO);
    assertThat(logged(Optional.empty(), 1, 1, NONE)).isEqualTo(Outcome.CHANGED);
  }

  private String tag() {
    return new EntityTags(ledger.fleet()).of(Resource.RETENTION);
  }

  private Outcome untagged(long facts, long answers) {
    return logged(Optional.empty(), facts, answers, UNTAGGED);
  }

  private Outcome tagged(String tag, long facts, long answers) {
    var precondition = new Precondition(Resource.RETENTION, List.of(tag));
    return logged(Optional.of(precondition), facts, answers, TAGGED);
  }

  private Outcome logged(
      Optional<Precondition> precondition, long facts, long answers, Change.Retain.Call call) {
    var retain = new Change.Retain(Retention.span(facts), Retention.span(answers), call);
    var proposal =
        new Proposal(
            ids++, ledger.fleet().version(), new Change.ByCaller(ADMIN, precondition, retain));
    return ledger.apply(Proposal.read(new In(Forms.bytes(proposal, Proposal::write))));
  }
}
