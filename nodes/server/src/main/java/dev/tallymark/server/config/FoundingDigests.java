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
import java.util.Optional;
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
  /**
   * Sees to it that both their own file and {@code fleet.json} have them. A fleet that an earlier
   * build founded has them in neither, and its files are taken as they are.
   */
  public static void recordIfAbsent(FleetDir dir) throws IOException {
    Optional<FleetConfig> config =
        dir.isConfigured() ? Optional.of(dir.config()) : Optional.empty();
    Optional<FoundingDigests> inConfig = config.flatMap(FleetConfig::foundingDigests);
    if (!Files.exists(dir.foundingDigestsFile())) {
      FleetDir.writeJson(
          dir.foundingDigestsFile(), inConfig.isPresent() ? inConfig.get() : ofFiles(dir));
    }
    if (config.isPresent() && inConfig.isEmpty()) {
      FleetDir.writeJson(dir.fleetFile(), config.get().with(read(dir)));
    }
  }

  public static FoundingDigests record(FleetDir dir) throws IOException {
    FoundingDigests digests = ofFiles(dir);
    FleetDir.writeJson(dir.foundingDigestsFile(), digests);
    return digests;
  }

  private static FoundingDigests ofFiles(FleetDir dir) throws IOException {
    Schema schema = Inputs.schema(dir.schemaFile());
    return of(schema, Inputs.foundingStatics(schema, dir));
  }

  private static FoundingDigests read(FleetDir dir) throws IOException {
    return FleetDir.read(dir.foundingDigestsFile(), FoundingDigests.class);
  }

  /** Throws {@link BadConfig} unless these are what was recorded. It judges the tables given. */
  static void require(
      FleetDir dir, FleetConfig config, Schema schema, Map<String, List<byte[]>> statics)
      throws IOException {
    if (config.foundingDigests().isEmpty() && !Files.exists(dir.foundingDigestsFile())) {
      return;
    }
    FoundingDigests founded =
        config.foundingDigests().isPresent() ? config.foundingDigests().get() : read(dir);
    FoundingDigests found = of(schema, statics);
    if (!found.schema.equals(founded.schema)) {
      throw new BadConfig(
          "%s is not the schema that the fleet was founded with. Put that back, and add to it with `tallymark schema`."
              .formatted(dir.schemaFile()));
    }
    for (Relation relation : schema.statics()) {
      if (found.tables.get(relation.name()) instanceof String digest
          && !digest.equals(founded.tables.get(relation.name()))) {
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
