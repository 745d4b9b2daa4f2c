package dev.tallymark.catalog;

import dev.tallymark.node.Topic;
import dev.tallymark.seal.In;

/** The catalog's messages as text, for the fault proxy's tap. */
public final class CatalogText {
  private CatalogText() {}

  /** For {@link Topic#CATALOG} and {@link Topic#RAFT}. */
  public static String describe(Topic topic, byte[] body) {
    try {
      return topic == Topic.RAFT ? Voter.describe(body) : Message.decode(body).toString();
    } catch (In.Malformed malformed) {
      return "malformed: " + malformed.getMessage();
    }
  }
}
