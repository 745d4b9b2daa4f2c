package dev.tallymark.node.fleet;

import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Schema;

/**
 * Which streams a site can have facts of. Once a schema has a reference, no depot has the office's
 * name, so the name tells the two kinds of site apart.
 */
public record SiteStreams(Schema schema, String site) {
  public boolean areReferences() {
    return site.equals(Reference.OFFICE) && !schema.references().isEmpty();
  }

  public boolean include(int stream) {
    return schema.isReference(stream) == areReferences();
  }
}
