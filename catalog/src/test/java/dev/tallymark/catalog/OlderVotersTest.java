package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.SiteCloses;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What depots propose by themselves stays out of a log that an older voter must read. */
class OlderVotersTest {
  @Test
  void aReportOfClosesWaitsForTheUpgrade() {
    assertThat(forOlder(new Change.ReportCloses("d000", new SiteCloses(5, List.of(), true))))
        .isEmpty();
  }

  @Test
  void anAdmissionWaitsOnlyIfItEndsStreams() {
    assertThat(forOlder(new Change.Admit("d001", 5, "d000", List.of(1)))).isEmpty();
    assertThat(forOlder(new Change.Admit("d001", 5, "d000"))).isPresent();
  }

  private static Optional<Proposal> forOlder(Change change) {
    return new Proposal(1, 0, change).byOldRules();
  }
}
