package dev.tallymark.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.FactFiles;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the schema and the static relations were when the fleet was founded. Each node reads them
 * from its own host's files, and one that read anything else would give false final answers.
 * Comments, spacing and the order of rows do not count.
 *
 * @param tables by the name of each static relation
 */
public record FoundingDigests(String schema, Map<String, String> tables) {
  /** A fleet that an earlier build founded has none yet, and its files are taken as they are. */
  public static void recordIfAbsent(FleetDir dir) throws IOException {
    if (!Files.exists(dir.foundingDigestsFile())) {
      record(dir);
    }
  }

  public static void record(FleetDir dir) throws IOException {
    Schema schema = Inputs.schema(dir.schemaFile());
    FleetDir.writeJson(dir.foundingDigestsFile(), of(schema, Inputs.foundingStatics(schema, dir)));
  }

  /** Throws {@link BadConfig} unless these are what was recorded. */
  static void require(FleetDir dir, Schema schema, Map<String, List<byte[]>> statics)
      throws IOException {
    if (!Files.exists(dir.foundingDigestsFile())) {
      return;
    }
    FoundingDigests founded = FleetDir.read(dir.foundingDigestsFile(), FoundingDigests.class);
    FoundingDigests found = of(schema, statics);
    if (!found.schema.equals(founded.schema)) {
      throw new BadConfig(
          "%s is not the schema that the fleet was founded with. Put that back, and add to it with `tallymark schema`."
              .formatted(dir.schemaFile()));
    }
    for (Relation relation : schema.statics()) {
      if (!Objects.equals(found.tables.get(relation.name()), founded.tables.get(relation.name()))) {
        throw new BadConfig(
            "%s is missing, or has other rows than the fleet was founded with. Put the file back, and give the relation a new table with `tallymark static`."
                .formatted(FactFiles.path(dir.statics(), relation)));
      }
    }
  }

  private static FoundingDigests of(Schema schema, Map<String, List<byte[]>> statics) {
    var tables = new TreeMap<String, String>();
    statics.forEach(
        (name, rows) -> {
          var sorted = new TreeSet<byte[]>(Arrays::compareUnsigned);
          sorted.addAll(rows);
          tables.put(name, digest(sorted));
        });
    List<byte[]> declarations =
        schema.relations().map(relation -> describe(relation, schema).getBytes(UTF_8)).toList();
    return new FoundingDigests(digest(declarations), tables);
  }

  private static String describe(Relation relation, Schema schema) {
    var text = new StringBuilder(relation.name());
    for (int i = 0; i < relation.columns().size(); i++) {
      Column column = relation.columns().get(i);
      text.append(
          "\n%s %s %s".formatted(column.name(), column.type().name(), column.role().name()));
      schema.layout(relation).defaultOf(i).ifPresent(value -> text.append(" = ").append(value));
    }
    return text.toString();
  }

  private static String digest(Iterable<byte[]> parts) {
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      for (byte[] part : parts) {
        sha.update(ByteBuffer.allocate(Integer.BYTES).putInt(part.length).array());
        sha.update(part);
      }
      return HexFormat.of().formatHex(sha.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
