package dev.tallymark.node.fleet;

import dev.tallymark.language.link.ModuleText;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;

/** The newest version of a module. Programs have their own copies of the earlier ones. */
public record RuleModule(int version, String author, ModuleText text) {
  public void write(Out out) {
    new TaggedFields()
        .put(1, version, (value, o) -> o.natural(value))
        .put(2, author, (value, o) -> o.text(value))
        .put(3, text, RuleModule::writeText)
        .write(out);
  }

  public static RuleModule read(In in) {
    TaggedFields fields = TaggedFields.read(in);
    return new RuleModule(
        fields.get(1, In::index).orElse(1),
        fields.get(2, In::text).orElse(Bearer.ADMIN),
        fields.get(3, RuleModule::readText).orElseThrow(() -> new In.Malformed("not a module")));
  }

  public static void writeText(ModuleText text, Out out) {
    out.text(text.source())
        .list(text.ownNames(), (offset, o) -> o.natural(offset))
        .list(text.imports(), (name, o) -> o.text(name));
  }

  public static ModuleText readText(In in) {
    return new ModuleText(
        in.text(), List.copyOf(in.list(In::index)), List.copyOf(in.list(In::text)));
  }
}
