package dev.tallymark.engine.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.tallymark.engine.FactFiles;
import dev.tallymark.engine.Values;
import dev.tallymark.input.BadInput;
import dev.tallymark.input.Field;
import dev.tallymark.input.Row;
import dev.tallymark.input.RowReader;
import dev.tallymark.input.TableReading;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the tables of static relations as people save them, into tuples of {@link Values}. */
public final class TableFiles {
  private TableFiles() {}

  /** The tuples of every static relation, from its {@code REL.facts}. A missing file is empty. */
  public static Map<String, List<byte[]>> readAll(Path directory, Schema schema, TimeRule times)
      throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new FactFiles.Malformed(directory + ": no such directory");
    }
    var tables = new LinkedHashMap<String, List<byte[]>>();
    for (Relation relation : schema.statics()) {
      tables.put(
          relation.name(), read(FactFiles.path(directory, relation), relation, schema, times));
    }
    return tables;
  }

  /** A missing file is empty. */
  public static List<byte[]> read(Path file, Relation relation, Schema schema, TimeRule times)
      throws IOException {
    if (!Files.exists(file)) {
      return List.of();
    }
    try (InputStream bytes = Lines.open(file)) {
      return read(bytes, file, relation, schema, Long.MAX_VALUE, TableReading.ofFactsFile(times))
          .orElseThrow();
    }
  }

  /** Empty if the tuples would take over so many bytes, as short lines with long defaults can. */
  public static Optional<List<byte[]>> read(
      byte[] text, Relation relation, Schema schema, long mostBytes, TableReading reading)
      throws IOException {
    return read(
        new ByteArrayInputStream(text), relation.name(), relation, schema, mostBytes, reading);
  }

  /** The text that {@link FactFiles#foundingStatics} reads as exactly these tuples. */
  public static byte[] asFoundingCopy(List<byte[]> tuples, Relation relation, Schema schema) {
    var text = new StringBuilder();
    for (byte[] tuple : tuples) {
      List<Object> values = Values.decode(tuple);
      text.append(
          schema.layout(relation).written().stream()
              .map(column -> spell(values.get(column), relation.columns().get(column)))
              .collect(joining("\t", "", "\n")));
    }
    return text.toString().getBytes(UTF_8);
  }

  private static String spell(Object value, Column column) {
    return switch (column.type()) {
      case SYMBOL, NUMBER, TIME -> value.toString();
      case UNSIGNED -> Long.toUnsignedString((Long) value);
      case FLOAT -> Notation.format(Double.longBitsToDouble((Long) value));
    };
  }

  private static Optional<List<byte[]>> read(
      InputStream text,
      Object name,
      Relation relation,
      Schema schema,
      long mostBytes,
      TableReading reading)
      throws IOException {
    ColumnLayout layout = schema.layout(relation);
    List<Field> fields =
        layout.written().stream().map(column -> field(relation, layout, column)).toList();
    var tuples = new ArrayList<byte[]>();
    long bytes = 0;
    try {
      RowReader rows = RowReader.ofTable(text, fields, reading);
      for (Row row = rows.next(); row != null; row = rows.next()) {
        tuples.add(tuple(row, layout));
        bytes += tuples.getLast().length;
        if (bytes > mostBytes) {
          return Optional.empty();
        }
      }
    } catch (BadInput e) {
      throw new FactFiles.Malformed(e.describe(name));
    }
    return Optional.of(tuples);
  }

  private static Field field(Relation relation, ColumnLayout layout, int number) {
    Column column = relation.columns().get(number);
    return new Field(
        column.name(),
        Field.Type.valueOf(column.type().name()),
        layout.defaults().containsKey(number));
  }

  private static byte[] tuple(Row row, ColumnLayout layout) {
    var values = new Object[layout.written().size()];
    for (int position = 0; position < values.length; position++) {
      int column = layout.written().get(position);
      values[column] =
          switch (row.value(position)) {
            case null -> layout.defaultOf(column).orElseThrow();
            case Double real -> Long.valueOf(Values.bits(real));
            case Object other -> other;
          };
    }
    return Values.encode(Arrays.asList(values));
  }
}
