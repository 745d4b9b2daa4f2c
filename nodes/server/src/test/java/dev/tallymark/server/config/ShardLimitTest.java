package dev.tallymark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ShardLimitTest {
  @Test
  void moreShardsThanTheTallyNodesCanLinkAreRefused() {
    assertThat(onThreeTallies(48).shards()).isEqualTo(48);
    assertThatThrownBy(() -> onThreeTallies(128)).hasMessageContaining("--shards");
  }

  private static Blueprint onThreeTallies(int shards) {
    return new Blueprint(1, 0, 3, shards, OptionalLong.empty(), false, List.of("a"), List.of("a"));
  }
}
