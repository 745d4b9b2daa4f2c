package dev.tallymark.node.link;

import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.FileStore;

/**
 * One lane of one shard, which a tally node runs as a twin of its own.
 *
 * @param shard a shard's number, or {@link Route#ANSWERS} for the node's copy of the lane's answers
 */
public record LaneShard(Lane lane, int shard) {
  public static LaneShard answersOf(Lane lane) {
    return new LaneShard(lane, Route.ANSWERS);
  }

  public boolean isCriticalTwin() {
    return lane.isCritical() && !isAnswers();
  }

  public boolean isAnswers() {
    return shard == Route.ANSWERS;
  }

  /** The route from here to another shard of the lane, or to its answers. */
  public Route to(int receiver) {
    return new Route(lane, shard, receiver);
  }

  /** The route to here from another shard of the lane, or from a depot. */
  public Route from(int sender) {
    return new Route(lane, sender, shard);
  }

  /** Starts its keys in a space. */
  public Out keyIn(Space space) {
    return space.key(lane).fixed(shard);
  }

  public FileStore folderIn(FileStore files) {
    FileStore folder = files.folder(folderName());
    return lane.isCritical() ? folder : folder.withLowPriority();
  }

  public String folderName() {
    return lane.word() + "-" + shard;
  }

  public Out write(Out out) {
    return lane.write(out).signed(shard);
  }

  public static LaneShard read(In in) {
    return new LaneShard(Lane.read(in), (int) in.signed());
  }

  @Override
  public String toString() {
    return (isAnswers() ? "the answers" : "shard " + shard) + " (" + lane.word() + ")";
  }
}
