package dev.tallymark.analyzer.plan;

import java.util.Optional;

/**
 * Where a plan runs the joins, negations and distinct counts that one depot could decide alone. The
 * answers and their needs are the same either way.
 */
public enum LocalWork {
  /** Only results leave the depots, but each program keeps its own copy of the facts there. */
  AT_DEPOTS("depots"),

  /**
   * Rows of the facts leave the depots, and all programs search one arrangement of them. A program
   * that keeps private values still runs at the depots.
   */
  ON_SHARDS("shards"),

  /**
   * So do plain selections of facts. A program's history then comes from rows that the shards have
   * already, and no depot reads its log for it. Only the fleet chooses this.
   */
  ALL_ON_SHARDS("shards"),

  /** It is planned as {@link #AT_DEPOTS}, but the fleet chose that, so it binds no other text. */
  LEFT_AT_DEPOTS("depots");

  private final String word;

  LocalWork(String word) {
    this.word = word;
  }

  public boolean offloads() {
    return this == ON_SHARDS || this == ALL_ON_SHARDS;
  }

  /** The same place, as it is stored if nobody has named it. */
  public LocalWork asFleetsChoice() {
    return this == AT_DEPOTS ? LEFT_AT_DEPOTS : this;
  }

  /** What binds the questions about a program that works here. Empty if nothing does. */
  public Optional<LocalWork> forQuestions() {
    return this == AT_DEPOTS ? Optional.of(this) : Optional.empty();
  }

  /** As clients write it. */
  public String word() {
    return word;
  }
}
