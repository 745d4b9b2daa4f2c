package dev.tallymark.flink;

enum Side {
  TALLYMARK,
  FLINK,
  /** Its regional count follows each depot's closes itself, in place of watermarks. */
  FLINK_BY_HAND
}
