package dev.tallymark.tally.disclose;

import java.util.List;

/** What came of asking the depots to disclose the tokens in some rows. */
public sealed interface DisclosureResult {
  /** The same rows in the same order, with a value in the place of each token. */
  record Disclosed(List<byte[]> rows) implements DisclosureResult {}

  /** The operator's cap does not allow it. */
  record Capped(String reason) implements DisclosureResult {}

  /** No depot replied in time. */
  record Unavailable() implements DisclosureResult {}
}
