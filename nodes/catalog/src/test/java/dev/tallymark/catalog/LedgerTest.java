package dev.tallymark.catalog;

import static dev.tallymark.catalog.Cluster.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.seal.In;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private final Fleet genesis = SmallFleet.genesis(Schema.EMPTY, 1, 1, 3, 1).fleet();
  private Ledger ledger = new Ledger(genesis);
  private long ids = 100;

  private Outcome apply(Change change) {
    return ledger.apply(new Proposal(ids++, ledger.fleet().version(), change));
  }

  private void addAndRemove(String name) {
    assertThat(apply(add(name))).isEqualTo(Outcome.CHANGED);
    assertThat(apply(new Change.RemoveProgram(ledger.fleet().version())))
        .isEqualTo(Outcome.CHANGED);
  }

  @Test
  void aRepeatGetsTheFirstOutcome() {
    var proposal = new Proposal(1, 0, add("a"));
    assertThat(ledger.apply(proposal)).isEqualTo(Outcome.CHANGED);
    ledger = Ledger.restore(genesis, ledger.save(genesis));
    assertThat(ledger.apply(proposal)).isEqualTo(Outcome.CHANGED);
    assertThat(ledger.fleet().version()).isEqualTo(1);
  }

  @Test
  void aDelayedAddDoesNotBringARemovedProgramBackHoweverLateItIs() {
    addAndRemove("a");
    for (int round = 0; round < 3; round++) {
      ledger = Ledger.restore(genesis, ledger.save(genesis));
      assertThat(ledger.apply(new Proposal(round, 0, add("a")))).isEqualTo(Outcome.UNKNOWN);
      IntStream.range(0, 2_000).forEach(i -> addAndRemove("p" + i));
    }
    assertThat(ledger.fleet().programs()).isEmpty();
    assertThat(apply(add("a"))).isEqualTo(Outcome.CHANGED);
  }

  @Test
  void anotherProgramsRemovalVoidsNothing() {
    addAndRemove("a");
    assertThat(ledger.apply(new Proposal(1, 0, add("b")))).isEqualTo(Outcome.CHANGED);
  }

  @Test
  void aDelayedReplacementDoesNotMoveATwinAgain() {
    var replace = new Change.ReplaceTwin(0, "t0", "t2");
    apply(replace);
    apply(new Change.ReplaceTwin(0, "t2", "t0"));
    assertThat(ledger.apply(new Proposal(1, 0, replace))).isEqualTo(Outcome.UNKNOWN);
    assertThat(ledger.fleet().shards()).isEqualTo(genesis.shards());
  }

  @Test
  void aDelayedIssueDoesNotBringARevokedTokenBack() {
    var issue = new Change.IssueToken("hash", new Bearer("ann", new Grant.Analyst(), 9), 1);
    assertThat(Forms.readChange(new In(Forms.bytes(issue, Forms::writeChange)))).isEqualTo(issue);
    assertThat(List.of(apply(issue), apply(issue), apply(new Change.RevokeToken("hash"))))
        .containsExactly(Outcome.CHANGED, Outcome.ALREADY_SO, Outcome.CHANGED);
    assertThat(ledger.apply(new Proposal(1, 0, issue))).isEqualTo(Outcome.UNKNOWN);
    assertThat(ledger.fleet().tokens()).isEmpty();
  }

  @Test
  void eachChangeIsSafeToMakeTwiceAndRefusesARival() {
    record Case(Change change, Change rival) {}
    for (Case c :
        List.of(
            new Case(add("a"), new Change.AddProgram("a", "other", 0, false)),
            new Case(new Change.CreateLog("d000", 1), new Change.CreateLog("d000", 2)),
            new Case(
                new Change.ChangePair("d000", 0, "d000-b", "d000-c"),
                new Change.ChangePair("d000", 0, "d000-a", "d000-c")),
            new Case(
                new Change.AddSite("new", List.of("x", "y"), "hash"),
                new Change.AddSite("newer", List.of("x", "z"), "hash2")),
            new Case(new Change.Admit("new", 5), new Change.Admit("new", 6)))) {
      assertThat(Forms.readChange(new In(Forms.bytes(c.change, Forms::writeChange))))
          .isEqualTo(c.change);
      assertThat(List.of(apply(c.change), apply(c.change), apply(c.rival)))
          .containsExactly(Outcome.CHANGED, Outcome.ALREADY_SO, Outcome.REFUSED);
    }
    assertThat(Ledger.restore(genesis, ledger.save(genesis)).fleet()).isEqualTo(ledger.fleet());
  }
}
