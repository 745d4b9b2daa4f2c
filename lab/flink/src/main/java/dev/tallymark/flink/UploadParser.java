package dev.tallymark.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.bench.traffic.Fact;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Reads the scanners' JSON with a streaming parser. It trusts the order of their fields. */
final class UploadParser {
  private static final JsonFactory JSON = new JsonFactory();

  private UploadParser() {}

  static List<Fact.Scan> scans(byte[] body) {
    var scans = new ArrayList<Fact.Scan>();
    try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), body)) {
      while (in.nextToken() == JsonToken.START_OBJECT) {
        scans.add(
            new Fact.Scan(
                text(in), text(in), number(in), text(in), text(in), number(in), text(in)));
        in.nextToken();
      }
    }
    return scans;
  }

  /** The stream's name and then every value, with tabs between. */
  static byte[] values(String stream, byte[] body) {
    var values = new StringBuilder(stream);
    try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), body)) {
      while (in.nextValue() != null) {
        if (in.currentToken().isScalarValue()) {
          values.append('\t').append(in.getString());
        }
      }
    }
    return values.toString().getBytes(UTF_8);
  }

  private static String text(JsonParser in) {
    in.nextValue();
    return in.getString();
  }

  private static long number(JsonParser in) {
    in.nextValue();
    return in.getLongValue();
  }
}
