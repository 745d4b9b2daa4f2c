package dev.tallymark.language.core;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A program's own text, followed by a section for each module that it imports. This is what is
 * compiled and stored, so whatever keeps a program's source also keeps its imports. See
 * journal/a-program-keeps-a-copy-of-its-modules.md.
 */
public record LinkedText(String text) {
  private static final String MARK = "\n//\0module ";
  private static final Pattern HEADING = Pattern.compile(MARK + "(\\w+) (\\d{1,9})\n");

  /** Formats 10 put this at the end of each text that might have a sum. */
  private static final String SUMS = "\n//\0sums count every fact";

  /** The module's text begins at {@code start}, after a heading that begins at {@code heading}. */
  public record Section(String module, int version, int heading, int start) {}

  /**
   * What a section is. Its version is only a label: a table raises a program's, and a program that
   * is deleted and deployed again begins at 1.
   */
  public record Import(String name, String text) {
    public static Import of(String name, String qualifiedText) {
      return new Import(name, withoutHeadings("\n" + qualifiedText).substring(1));
    }
  }

  /** What an author wrote. A comment in it that looks like a heading becomes an ordinary one. */
  public static String withoutHeadings(String written) {
    return written.replace(MARK, MARK.replace('\0', ' ')).replace(SUMS, SUMS.replace('\0', ' '));
  }

  /** Another text for the same stored plan, with the mark if this one has it. */
  public String rewordedAs(String other) {
    return new LinkedText(other).rules() + (hasMarkOfSums() ? SUMS : "");
  }

  public boolean hasMarkOfSums() {
    return text.endsWith(SUMS);
  }

  /** The program and its modules, without that mark. */
  public String rules() {
    return hasMarkOfSums() ? text.substring(0, text.length() - SUMS.length()) : text;
  }

  public static String section(String module, int version, String qualifiedText) {
    return MARK + module + " " + version + withoutHeadings("\n" + qualifiedText);
  }

  /** Up to the first section. */
  public String ownText() {
    List<Section> all = sections();
    return all.isEmpty() ? rules() : text.substring(0, all.getFirst().heading);
  }

  /** The version of each module, also of those that only other modules import. */
  public SortedMap<String, Integer> imports() {
    var versions = new TreeMap<String, Integer>();
    sections().forEach(section -> versions.put(section.module, section.version));
    return versions;
  }

  /** Empty if the span is in the program's own text. */
  public static Optional<Section> sectionOf(Span span) {
    return new LinkedText(span.source().text())
        .sectionsBefore(span.start()).reversed().stream().findFirst();
  }

  public List<Section> sections() {
    return sectionsBefore(text.length());
  }

  /** Each section with its version, in the order of the text. */
  public SequencedMap<Import, Integer> imported() {
    var found = new LinkedHashMap<Import, Integer>();
    List<Section> all = sections();
    for (int i = 0; i < all.size(); i++) {
      Section section = all.get(i);
      int end = i + 1 < all.size() ? all.get(i + 1).heading : rules().length();
      found.put(new Import(section.module, text.substring(section.start, end)), section.version);
    }
    return found;
  }

  public Optional<Import> imported(String name) {
    return imported().keySet().stream().filter(one -> one.name.equals(name)).findFirst();
  }

  /** Whether the program and all that it imports read the same in both. */
  public boolean hasSameTextsAs(LinkedText other) {
    return ownText().equals(other.ownText())
        && imported().keySet().equals(other.imported().keySet());
  }

  private List<Section> sectionsBefore(int end) {
    var found = new ArrayList<Section>();
    for (int at = text.indexOf('\0', 0, end); at >= 0; at = text.indexOf('\0', at + 1, end)) {
      Matcher heading = HEADING.matcher(text).region(Math.max(0, at - MARK.indexOf('\0')), end);
      if (heading.lookingAt()) {
        int version = Integer.parseInt(heading.group(2));
        found.add(new Section(heading.group(1), version, heading.start(), heading.end()));
      }
      CompileBudget.spend(1);
    }
    return found;
  }
}
