package dev.tallymark.simulator;

/** The same tests, on a program that keeps its rows in its own engine. */
class UnarrangedCopyAfterExpiryTest extends CopyAfterExpiryTest {
  @Override
  String missingSource() {
    return ScriptedFleet.unarrangedMissing();
  }
}
