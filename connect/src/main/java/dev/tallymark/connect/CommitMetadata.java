package dev.tallymark.connect;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a source commits beside a partition's offset, as {@code MARK/NEEDED/AGAIN SIGNATURE}. A
 * reset of the offsets has none of it.
 *
 * @param needed the offset after the last fact. A depot that has not come so far has lost facts.
 * @param readAgainUntil the offset that an earlier build had committed, or 0 once that is passed
 */
record CommitMetadata(
    OptionalLong mark, OptionalLong needed, long readAgainUntil, Optional<String> signature) {
  static CommitMetadata parse(String text) {
    String[] words = text.split(" ", 2);
    String[] numbers = words[0].split("/", -1);
    boolean all = numbers.length == 3;
    return new CommitMetadata(
        Partitions.time(numbers[0]),
        all ? Partitions.time(numbers[1]) : OptionalLong.empty(),
        all ? Partitions.time(numbers[2]).orElse(0) : 0,
        words.length > 1 ? Optional.of(words[1]) : Optional.empty());
  }

  static String format(long mark, long needed, long readAgainUntil, Optional<String> signature) {
    return mark + "/" + needed + "/" + readAgainUntil + signature.map(it -> " " + it).orElse("");
  }

  /** The first builds committed a mark alone, which does not say for which depot they read. */
  boolean isAnonymous() {
    return mark.isPresent() && needed.isEmpty() && signature.isEmpty();
  }
}
