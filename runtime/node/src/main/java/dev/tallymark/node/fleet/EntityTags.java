package dev.tallymark.node.fleet;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The entity tags of one version of the catalog, without their quotes. A tag is the version of the
 * resource's last change, which only rises, and a checksum that ties it to that resource and
 * history.
 */
public record EntityTags(Fleet fleet) {
  private static final Pattern OF_A_FREE_NAME = Pattern.compile("free-(\\d{1,18})-\\p{XDigit}+");

  public String of(Resource resource) {
    if (isFreeName(resource)) {
      return ofFreeName(resource, fleet.version());
    }
    if (fleet.revisions().stamps().of(resource).orElse(null) instanceof ChangeStamps.Stamp stamp) {
      return tag(resource, stamp.version(), stamp.reign());
    }
    return resource
        .programName()
        .map(fleet.programs()::get)
        .map(unchanged -> tag(resource, unchanged.origin(), unchanged.source().hashCode()))
        .orElseGet(() -> tag(resource, 0, 0));
  }

  /**
   * The catalog cannot keep a stamp for every name that holds nothing. So such a name's tag has the
   * version at which it was read, and is current while no program has come and gone since.
   */
  boolean isCurrent(Resource resource, String tag) {
    Matcher free = OF_A_FREE_NAME.matcher(tag);
    if (!isFreeName(resource) || !free.matches()) {
      return tag.equals(of(resource));
    }
    long readAt = Long.parseLong(free.group(1));
    return tag.equals(ofFreeName(resource, readAt))
        && fleet.revisions().removed().freeSince(resource.programName().orElseThrow()) <= readAt;
  }

  boolean isFreeName(Resource resource) {
    return resource.programName().filter(name -> !fleet.programs().containsKey(name)).isPresent();
  }

  /** False only if no program of this name has ever been removed. */
  public boolean mayHaveHeldAnother(String name) {
    return fleet.revisions().removed().versions().containsKey(name)
        || fleet.revisions().stamps().usedNames().mayHave(name);
  }

  private static String ofFreeName(Resource resource, long readAt) {
    return "free-" + tag(resource, readAt, 0);
  }

  private static String tag(Resource resource, long version, long history) {
    long checksum = VersionGap.digestOf(resource.key() + " " + version + " " + history);
    return version + "-" + HexFormat.of().toHexDigits((int) checksum);
  }
}
