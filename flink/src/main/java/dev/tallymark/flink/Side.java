package dev.tallymark.flink;

enum Side {
  TALLYMARK,
  FLINK,
  /** Its brokers sync each record to disk before they acknowledge it, as our depots do. */
  FLINK_SYNCING,
  /** Its regional count follows each depot's closes itself, in place of watermarks. */
  FLINK_BY_HAND
}
