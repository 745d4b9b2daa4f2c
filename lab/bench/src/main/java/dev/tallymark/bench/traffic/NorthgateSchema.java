package dev.tallymark.bench.traffic;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds Northgate's schema in the repository at {@code home}. It blinds parcel numbers. */
public final class NorthgateSchema {
  private NorthgateSchema() {}

  public static Path file(Path home) {
    return home.resolve("examples/northgate/schema.dl");
  }

  /** Its text, for comparisons in which parcel numbers leave the depots in the clear. */
  public static String withoutBlinding(Path home) throws IOException {
    return withoutBlinding(Files.readString(file(home)));
  }

  public static String withoutBlinding(String schema) {
    return schema.replace(": symbol blinded", ": symbol");
  }
}
