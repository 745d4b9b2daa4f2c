package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * A site's nodes as its owner sees them.
 *
 * @param takesFacts false while the replica does not reply, since nothing can be committed then
 * @param hasReadySpare a spare could take either member's place now
 * @param nodes those that have been heard since the owner started
 */
public record SiteHealth(
    boolean takesFacts, boolean hasReadySpare, List<Node> nodes, List<SlowMachine> slowMachines) {
  public record Node(String name, String build) {}

  void write(Out out) {
    out.flag(takesFacts).flag(hasReadySpare);
    out.list(nodes, (node, to) -> to.text(node.name).text(node.build));
    out.list(slowMachines, SlowMachine::write);
  }

  static SiteHealth read(In in) {
    return new SiteHealth(
        in.flag(),
        in.flag(),
        in.list(it -> new Node(it.text(), it.text())),
        in.list(SlowMachine::read));
  }
}
