package dev.tallymark.simulator;

/** The same tests, on a program that keeps its rows in its own engine. */
class UnarrangedSpillTest extends SpillTest {
  @Override
  String missingSource() {
    return ScriptedFleet.unarrangedMissing();
  }
}
