package dev.tallymark.node;

/**
 * The versions of what a node writes. Raise one with any change that an older build would misread.
 *
 * @param oldest the earliest version that this build can still work with
 */
public record Format(int version, int oldest) {
  /** Everything in a data directory. */
  public static final Format STORE = new Format(11, 1);

  /** Everything that nodes say to each other. */
  public static final Format WIRE = new Format(11, 11);

  public boolean reads(long stored) {
    return oldest <= stored && stored <= version;
  }

  /** The newer of two builds decides, since only it knows both versions. */
  public boolean talksWith(Format other) {
    return version >= other.version ? reads(other.version) : other.reads(version);
  }

  @Override
  public String toString() {
    return oldest == version ? "version " + version : "versions " + oldest + " to " + version;
  }
}
