package dev.tallymark.flink;

enum Side {
  TALLYMARK,
  /** The same traffic with no program, which tells the depots' ingest from their evaluating. */
  TALLYMARK_IDLE,
  FLINK,
  /** Its regional count follows each depot's closes itself, in place of watermarks. */
  FLINK_WITH_SEALS
}
