package dev.tallymark.connect;

import dev.tallymark.client.SourceClient.Offset;

/**
 * What a source's offsets count: the records of one topic that are in one stream. The depot has
 * both as the topic's id, so it refuses an append that means another.
 *
 * @param stream empty in an offset of formats 7 or earlier
 */
record TopicUse(String topicId, String stream) {
  static TopicUse of(Offset offset) {
    String[] parts = offset.topicId().split("=", 2);
    return new TopicUse(parts[0], parts.length > 1 ? parts[1] : "");
  }

  boolean feedsAnotherThan(String other) {
    return !stream.isEmpty() && !stream.equals(other);
  }

  String text() {
    return topicId + "=" + stream;
  }
}
