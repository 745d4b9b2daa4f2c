package dev.tallymark.server.config;

import dev.tallymark.engine.FactFiles;
import dev.tallymark.engine.files.TableFiles;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Genesis;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The operator's schema and static data. */
public final class Inputs {
  private Inputs() {}

  public static Genesis genesis(FleetDir dir, FleetConfig config) throws IOException {
    Schema schema = schema(dir.schemaFile());
    Map<String, List<byte[]>> statics = foundingStatics(schema, dir);
    FoundingDigests.require(dir, config, schema, statics);
    var genesis =
        new Genesis(
            schema, statics, config.closeAllowanceMillis(), config.founding(), dir.quotas());
    return dir.historyDepots().stream().anyMatch(config.foundingDepots()::contains)
        ? genesis.foundedForHistory(config.liveAllowanceMillis())
        : genesis;
  }

  /** As one node has it: a depot may be left to be closed by its clients, whatever the clock. */
  public static Genesis genesis(FleetDir dir, FleetConfig config, Endpoint node)
      throws IOException {
    Genesis usual = genesis(dir, config);
    Genesis own = isListedAsManual(dir, node) ? usual.closedByClients() : usual;
    return isListed(dir.historyDepotsFile(), node) ? own.awaitingHistory() : own;
  }

  /** For a command that reads stored facts, which only this schema gives their meaning. */
  public static Schema foundingSchema(FleetDir dir, FleetConfig config) throws IOException {
    Schema schema = schema(dir.schemaFile());
    FoundingDigests.require(dir, config, schema, Map.of());
    return schema;
  }

  /** Whether the node's depot is left to be closed by its clients. */
  public static boolean isListedAsManual(FleetDir dir, Endpoint node) throws IOException {
    return isListed(dir.manualDepotsFile(), node);
  }

  private static boolean isListed(Path list, Endpoint node) throws IOException {
    return node.depot().isPresent()
        && Files.exists(list)
        && Files.readAllLines(list).stream()
            .map(String::strip)
            .anyMatch(node.depot().get()::equals);
  }

  public static Schema schema(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new BadConfig("There is no schema file " + file + ".");
    }
    Result<Schema> result;
    try {
      result = Language.schema(new Source(file.toString(), Files.readString(file)));
    } catch (CharacterCodingException _) {
      throw new BadConfig(file + " is not UTF-8 text.");
    }
    Schema schema =
        result
            .value()
            .orElseThrow(
                () -> new BadConfig(Diagnostics.render(result.diagnostics()).stripTrailing()));
    if (schema.streams().isEmpty()) {
      throw new BadConfig(
          file + " declares no `.stream`, so the depots would have nothing to hold.");
    }
    return schema;
  }

  static Map<String, List<byte[]>> foundingStatics(Schema schema, FleetDir dir) throws IOException {
    try {
      return schema.statics().isEmpty()
          ? Map.of()
          : FactFiles.foundingStatics(dir.statics(), schema);
    } catch (FactFiles.Malformed e) {
      throw new BadConfig(String.valueOf(e.getMessage()));
    }
  }

  /** A relation with no file is empty. */
  public static Map<String, List<byte[]>> statics(Schema schema, Path directory, TimeRule times)
      throws IOException {
    try {
      return schema.statics().isEmpty() ? Map.of() : TableFiles.readAll(directory, schema, times);
    } catch (FactFiles.Malformed e) {
      throw new BadConfig(String.valueOf(e.getMessage()));
    }
  }
}
