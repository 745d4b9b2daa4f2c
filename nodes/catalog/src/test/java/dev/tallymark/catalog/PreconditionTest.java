package dev.tallymark.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.fleet.EntityTags;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Precondition;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Resource;
import dev.tallymark.seal.In;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The ledger checks a caller's tag as it applies the change, however late that is (P3). */
class PreconditionTest {
  private static final Change.Caller ADMIN = new Change.Caller("admin", true, Optional.empty());
  private static final Resource P = Resource.program("p");

  private final Fleet genesis = new Cluster(1, 3, 1).newest();
  private Ledger ledger = new Ledger(genesis);
  private long ids;

  @Test
  void aProgramsTagNeverRecurs() {
    var seen = new ArrayList<String>();
    for (int round = 0; round < 2; round++) {
      seen.add(tag(P));
      apply(add("p"));
      seen.add(tag(P));
      for (Priority lane : List.of(Priority.BACKGROUND, Priority.NORMAL)) {
        apply(new Change.SetPriority(program().id(), lane));
        seen.add(tag(P));
      }
      apply(new Change.RemoveProgram(program().origin()));
    }

    assertThat(seen).doesNotHaveDuplicates();
    assertThat(ledger.fleet().revisions().stamps().stamps()).isEmpty();
  }

  @Test
  void aLateCapIsRefusedEvenIfAllIsAsItWasWhenItWasSent() {
    String uncapped = tag(Resource.BLINDING);
    var cap = new Change.CapDisclosures(DisclosureCap.FLEET, OptionalLong.of(5));

    assertThat(applyIf(Resource.BLINDING, uncapped, cap)).isEqualTo(Outcome.CHANGED);
    assertThat(applyIf(Resource.BLINDING, uncapped, cap)).isEqualTo(Outcome.ALREADY_SO);
    apply(new Change.CapDisclosures(DisclosureCap.FLEET, OptionalLong.empty()));
    ledger = Ledger.restore(genesis, ledger.save(genesis));

    assertThat(applyIf(Resource.BLINDING, uncapped, cap)).isEqualTo(Outcome.REFUSED);
    assertThat(ledger.fleet().blinding().caps()).isEmpty();
  }

  @Test
  void aCallGoesOnAfterItsOwnStepButNoOtherDoes() {
    apply(add("p"));
    String read = tag(P);

    assertThat(applyIf(P, read, resume(2))).isEqualTo(Outcome.CHANGED);
    assertThat(applyIf(P, read, resume(2))).isEqualTo(Outcome.CHANGED);
    assertThat(applyIf(P, read, resume(3))).isEqualTo(Outcome.REFUSED);
    assertThat(applyIf(P, tag(P), resume(1))).isEqualTo(Outcome.CHANGED);
    assertThat(applyIf(P, read, resume(2))).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void theFleetsOwnRestartsLeaveATagCurrent() {
    apply(add("p"));
    String read = tag(P);

    assertThat(logged(resume(1), Proposal.Rules.CURRENT)).isEqualTo(Outcome.CHANGED);

    assertThat(tag(P)).isEqualTo(read);
  }

  @Test
  void manyOtherRemovalsNeitherHideAUsedNameNorSpoilAFreshOne() {
    String beforeItsUse = tag(P);
    addAndRemove("p");
    IntStream.range(0, 1_500).forEach(i -> addAndRemove("other" + i));
    Resource fresh = Resource.program("fresh");
    String read = tag(fresh);
    addAndRemove("one-more");
    ledger = Ledger.restore(genesis, ledger.save(genesis));

    var tags = new EntityTags(ledger.fleet());
    assertThat(IntStream.range(0, 1_500)).allMatch(i -> tags.mayHaveHeldAnother("other" + i));
    assertThat(IntStream.range(0, 1_500)).noneMatch(i -> tags.mayHaveHeldAnother("new" + i));
    assertThat(applyIf(P, beforeItsUse, add("p"))).isEqualTo(Outcome.REFUSED);
    assertThat(applyIf(fresh, read, add("fresh"))).isEqualTo(Outcome.CHANGED);
  }

  /** Another voter may have these entries in a snapshot, and both must give the same tags. */
  @Test
  void anEntryOfFormatThreeIsReplayedWithNoStamp() {
    logged(add("p"), Proposal.Rules.FORMAT_3);
    logged(new Change.ByCaller(ADMIN, resume(3)), Proposal.Rules.FORMAT_3);

    assertThat(ledger.fleet().revisions().stamps().stamps()).isEmpty();
    assertThat(applyIf(P, tag(P), resume(2))).isEqualTo(Outcome.CHANGED);
  }

  private void addAndRemove(String name) {
    apply(add(name));
    apply(new Change.RemoveProgram(ledger.fleet().version()));
  }

  private static Change add(String name) {
    return new Change.AddProgram(name, "", 0, true);
  }

  private Change resume(int quotas) {
    return new Change.ResumeProgram(program().id(), quotas);
  }

  private Deployment program() {
    return requireNonNull(ledger.fleet().programs().get("p"));
  }

  private String tag(Resource resource) {
    return new EntityTags(ledger.fleet()).of(resource);
  }

  private void apply(Change change) {
    assertThat(logged(new Change.ByCaller(ADMIN, change), Proposal.Rules.CURRENT))
        .isEqualTo(Outcome.CHANGED);
  }

  private Outcome applyIf(Resource resource, String tag, Change change) {
    var precondition = Optional.of(new Precondition(resource, List.of(tag)));
    return logged(new Change.ByCaller(ADMIN, precondition, change), Proposal.Rules.CURRENT);
  }

  private Outcome logged(Change change, Proposal.Rules rules) {
    var proposal = new Proposal(ids++, ledger.fleet().version(), change, rules);
    return ledger.apply(Proposal.read(new In(Forms.bytes(proposal, Proposal::write))));
  }
}
