package dev.tallymark.engine;

/**
 * A {@link Page} on the disk does not hold what was written to it. It is an error, so that nothing
 * takes it for the failure of a program. Only the host catches it, and starts the node again from
 * its store, which no page is part of.
 */
public final class DamagedPage extends Error {
  DamagedPage() {
    super("a page of a scratch file fails its checksum");
  }
}
