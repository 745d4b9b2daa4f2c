package dev.tallymark.cli.cluster;

import org.junit.jupiter.api.Test;

/** The campaign of {@code bin/long-checks reshard}, with less load, and with no verdict on time. */
class ReshardIT {
  @Test
  void aFleetGoesFromTwoShardsToEightAndBackToFourWhileNodesAreKilledAndFactsExpire()
      throws Exception {
    Shell.succeed(
        Shell.run(
            "python3",
            Shell.HOME.resolve("lab/checks/campaigns/reshard_campaign.py"),
            Shell.HOME,
            "1",
            "--rate",
            "300",
            "--copies",
            "1",
            "--untimed"));
  }
}
