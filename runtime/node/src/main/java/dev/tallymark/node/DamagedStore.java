package dev.tallymark.node;

import java.util.List;
import java.util.Optional;

/** What can still be read of a store that its node has set aside. No call throws. */
public interface DamagedStore {
  /** Values that the key has had. They passed their checksums, but may have been overwritten. */
  List<byte[]> readable(byte[] key);

  /** What looks like values of the key in damaged files. Any bit of them may be wrong. */
  List<byte[]> unchecked(byte[] key);

  /** The least key from this one on of which anything may be left, checked or not. */
  Optional<byte[]> nextKey(byte[] from);

  /**
   * Values among which the last one that was synced is sure to be. There are none if the damage may
   * hide a later one, or if the node has had a whole store since.
   */
  List<byte[]> latest(byte[] key);

  /**
   * The {@link #readable} values of all keys with a prefix. There are none if the node has had a
   * whole store since. Any thread may ask.
   */
  List<byte[]> readableUnder(byte[] prefix);
}
