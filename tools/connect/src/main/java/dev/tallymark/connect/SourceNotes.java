package dev.tallymark.connect;

import dev.tallymark.client.SourceClient;
import java.util.HashMap;
import java.util.Map;

/** What a source must know of its topics after a restart. The depot keeps it with the offsets. */
final class SourceNotes {
  private final SourceClient depot;
  private final String group;
  private final Map<String, String> known = new HashMap<>();

  SourceNotes(SourceClient depot, String group) {
    this.depot = depot;
    this.group = group;
  }

  /** Empty if there is none. */
  String get(String topic, String subject) throws InterruptedException {
    String name = nameOf(topic, subject);
    String text = known.get(name);
    if (text == null) {
      text = DepotRetries.get(() -> depot.note(name)).orElse("");
      known.put(name, text);
    }
    return text;
  }

  void set(String topic, String subject, String text) throws InterruptedException {
    if (!get(topic, subject).equals(text)) {
      DepotRetries.run(() -> depot.setNote(nameOf(topic, subject), text));
      known.put(nameOf(topic, subject), text);
    }
  }

  private String nameOf(String topic, String subject) {
    return group + "/" + topic + "//" + subject;
  }
}
