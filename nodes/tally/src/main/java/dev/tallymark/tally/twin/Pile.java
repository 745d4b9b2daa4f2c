package dev.tallymark.tally.twin;

/** How much some stages of a program hold at one twin, in rising order. */
enum Pile {
  SMALL,

  /** But their lane has room to spare. */
  LARGE,

  FULL
}
