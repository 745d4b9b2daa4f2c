package dev.tallymark.tally.arrange;

import dev.tallymark.node.Host;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.Workers;
import dev.tallymark.tally.upgrade.Version4Rows;

/** Where one twin keeps its rows, who may write them, and where earlier builds kept them. */
record RowPlace(FileStore files, Workers workers, Version4Rows oldRows) {
  static RowPlace of(Host host, LaneShard shard) {
    return new RowPlace(
        shard.folderIn(host.files()), host.workers(), Version4Rows.of(host.disk(), shard));
  }
}
