package dev.tallymark.cli.lsp;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.eclipse.lsp4j.CompletionItem;
import org.eclipse.lsp4j.CompletionItemKind;
import org.eclipse.lsp4j.Position;

/**
 * Relations, and their columns within braces. It goes by the text, since a half-typed rule does not
 * parse.
 */
final class Completions {
  private static final Pattern DECLARATION =
      Pattern.compile("\\.(?:decl|state)\\s+([\\w.]+)\\s*\\(([^()]*)\\)");

  /** After {@code scan&#123;}, or after a comma there. */
  private static final Pattern AT_COLUMN =
      Pattern.compile("\\b(\\w+(?:\\.\\w+)?)\\{((?:[^{}]*,)?)\\s*\\w*\\z");

  private static final Pattern AFTER_MODULE = Pattern.compile("\\b([a-zA-Z]\\w*\\.)\\w*\\z");

  private static final Pattern AFTER_LATE = Pattern.compile("\\.late\\s+\\w*\\z");

  private static final int LOOK_BACK = 2_000;

  /** Each column is as it is declared: {@code at: time clock}. */
  record Signature(String name, List<String> columns) {
    @Override
    public String toString() {
      return name + "(" + String.join(", ", columns) + ")";
    }
  }

  private Completions() {}

  static List<CompletionItem> at(Draft draft, Position position) {
    int offset = draft.offset(position);
    Map<String, Signature> relations = relations(draft);
    Matcher inBraces =
        AT_COLUMN.matcher(draft.source().text()).region(Math.max(0, offset - LOOK_BACK), offset);
    var items = new ArrayList<CompletionItem>();
    if (inBraces.find() && relations.get(inBraces.group(1)) instanceof Signature relation) {
      for (String column : relation.columns) {
        String name = column.replaceFirst("(?s)\\s*:.*", "");
        if (!Pattern.compile("\\b" + Pattern.quote(name) + "\\s*:")
            .matcher(inBraces.group(2))
            .find()) {
          items.add(item(name, CompletionItemKind.Field, column, name + ": "));
        }
      }
    } else if (AFTER_LATE
        .matcher(draft.source().text())
        .region(Math.max(0, offset - LOOK_BACK), offset)
        .find()) {
      relations.forEach(
          (name, relation) -> {
            if (relations.containsKey(Schema.companionOf(name))) {
              items.add(item(name, CompletionItemKind.Struct, relation.toString(), name));
            }
          });
    } else {
      Matcher typed =
          AFTER_MODULE
              .matcher(draft.source().text())
              .region(Math.max(0, offset - LOOK_BACK), offset);
      String module = typed.find() ? typed.group(1) : "";
      for (Signature one : relations.values()) {
        if (one.name.startsWith(module)) {
          String rest = one.name.substring(module.length());
          items.add(item(rest, CompletionItemKind.Struct, one.toString(), rest));
        }
      }
    }
    return items;
  }

  static Map<String, Signature> relations(Draft draft) {
    var relations = new LinkedHashMap<String, Signature>();
    Schema schema = draft.schema().value().orElse(Schema.EMPTY);
    schema
        .relations()
        .filter(relation -> !relation.isReference() || schema.references().contains(relation))
        .forEach(
            relation ->
                relations.put(relation.name(), new Signature(relation.name(), declared(relation))));
    DECLARATION
        .matcher(draft.linked().value().orElse(draft.source()).text())
        .results()
        .forEach(
            found ->
                relations.put(
                    found.group(1),
                    new Signature(
                        found.group(1), List.of(found.group(2).strip().split("\\s*,\\s*")))));
    return relations;
  }

  private static List<String> declared(Relation relation) {
    List<Integer> key = relation.isReference() ? Reference.of(relation).key() : List.of();
    return IntStream.range(0, relation.columns().size())
        .filter(column -> Reference.isDeclared(relation, column))
        .mapToObj(
            column ->
                declared(relation.columns().get(column)) + (key.contains(column) ? " key" : ""))
        .toList();
  }

  private static String declared(Column column) {
    String role = column.role() == Column.Role.PLAIN ? "" : " " + column.role();
    return column.name() + ": " + (column.type() + role).toLowerCase(Locale.ROOT);
  }

  private static CompletionItem item(
      String label, CompletionItemKind kind, String detail, String text) {
    var item = new CompletionItem(label);
    item.setKind(kind);
    item.setDetail(detail);
    item.setInsertText(text);
    return item;
  }
}
