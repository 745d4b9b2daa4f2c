package dev.tallymark.catalog;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import java.util.List;
import java.util.stream.Stream;

/** Between MicroRaft's objects and bytes, for a group whose members never change. */
final class RaftForms {
  static final String GROUP = "catalog";
  private static final int BATCH_BYTES = 4 << 20;

  private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  record Peer(String name) implements RaftEndpoint {
    @Override
    public Object getId() {
      return name;
    }
  }

  private final RaftGroupMembersView members;

  RaftForms(List<String> voters) {
    List<RaftEndpoint> peers = voters.stream().<RaftEndpoint>map(Peer::new).toList();
    members =
        MODELS
            .createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(peers)
            .setVotingMembers(peers)
            .build();
  }

  static Image.Entry entry(BaseLogEntry entry) {
    return new Image.Entry(entry.getIndex(), entry.getTerm(), (byte[]) entry.getOperation());
  }

  /** It may have voted in the image's term and forgotten, so it starts with that vote spent. */
  RestoredRaftState restored(String self, Image image) {
    Image.Entry snapshot = image.snapshot();
    return new RestoredRaftState(
        MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Peer(self))
            .setVoting(true)
            .build(),
        members,
        MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(image.term())
            .setVotedFor(new Peer(self))
            .build(),
        snapshot.index() == 0
            ? null
            : MODELS
                .createSnapshotEntryBuilder()
                .setIndex(snapshot.index())
                .setTerm(snapshot.term())
                .setSnapshotChunks(List.of(chunk(snapshot)))
                .setGroupMembersView(members)
                .build(),
        image.entries().stream().map(RaftForms::logEntry).toList());
  }

  /** Equal for a message and its repeats. */
  static Object subject(RaftMessage message) {
    long from = message instanceof AppendEntriesRequest m ? m.getPreviousLogIndex() : 0;
    return List.of(message.getClass(), message.getTerm(), from);
  }

  /** MicroRaft limits a batch by its count alone. It sends the rest when this is acknowledged. */
  private static List<LogEntry> batch(AppendEntriesRequest request) {
    List<LogEntry> entries = request.getLogEntries();
    int count = 0;
    for (long bytes = 0; count < entries.size() && bytes < BATCH_BYTES; count++) {
      bytes += entry(entries.get(count)).bytes().length;
    }
    return entries.subList(0, count);
  }

  static void write(RaftMessage message, Out out) {
    out.natural(message.getTerm());
    switch (message) {
      case AppendEntriesRequest m ->
          out.octet(0)
              .natural(m.getPreviousLogTerm())
              .natural(m.getPreviousLogIndex())
              .natural(Math.min(m.getCommitIndex(), m.getPreviousLogIndex() + batch(m).size()))
              .list(batch(m), (entry, o) -> entry(entry).write(o))
              .natural(m.getQuerySequenceNumber())
              .natural(m.getFlowControlSequenceNumber());
      case AppendEntriesSuccessResponse m ->
          out.octet(1)
              .natural(m.getLastLogIndex())
              .natural(m.getQuerySequenceNumber())
              .natural(m.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse m ->
          out.octet(2)
              .natural(m.getExpectedNextIndex())
              .natural(m.getQuerySequenceNumber())
              .natural(m.getFlowControlSequenceNumber());
      case InstallSnapshotRequest m ->
          out.octet(3)
              .flag(m.isSenderLeader())
              .natural(m.getSnapshotTerm())
              .natural(m.getSnapshotIndex())
              .list(
                  Stream.ofNullable(m.getSnapshotChunk()).toList(),
                  (chunk, o) -> entry(chunk).write(o))
              .list(m.getSnapshottedMembers(), (peer, o) -> o.text((String) peer.getId()))
              .natural(m.getQuerySequenceNumber())
              .natural(m.getFlowControlSequenceNumber());
      case InstallSnapshotResponse m ->
          out.octet(4)
              .natural(m.getSnapshotIndex())
              .natural(m.getQuerySequenceNumber())
              .natural(m.getFlowControlSequenceNumber());
      case PreVoteRequest m ->
          out.octet(5).natural(m.getLastLogTerm()).natural(m.getLastLogIndex());
      case PreVoteResponse m -> out.octet(6).flag(m.isGranted());
      case VoteRequest m ->
          out.octet(7).natural(m.getLastLogTerm()).natural(m.getLastLogIndex()).flag(m.isSticky());
      case VoteResponse m -> out.octet(8).flag(m.isGranted());
      default -> Invariant.check(false, "leadership is never handed over");
    }
  }

  RaftMessage read(String from, In in) {
    var sender = new Peer(from);
    int term = in.index();
    return switch (in.octet()) {
      case 0 ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(in.index())
              .setPreviousLogIndex(in.natural())
              .setCommitIndex(in.natural())
              .setLogEntries(in.list(i -> logEntry(Image.Entry.read(i))))
              .setQuerySequenceNumber(in.natural())
              .setFlowControlSequenceNumber(in.natural())
              .build();
      case 1 ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(in.natural())
              .setQuerySequenceNumber(in.natural())
              .setFlowControlSequenceNumber(in.natural())
              .build();
      case 2 ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(in.natural())
              .setQuerySequenceNumber(in.natural())
              .setFlowControlSequenceNumber(in.natural())
              .build();
      case 3 ->
          MODELS
              .createInstallSnapshotRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setSenderLeader(in.flag())
              .setSnapshotTerm(in.index())
              .setSnapshotIndex(in.natural())
              .setTotalSnapshotChunkCount(1)
              .setSnapshotChunk(
                  in.list(i -> chunk(Image.Entry.read(i))).stream().findFirst().orElse(null))
              .setSnapshottedMembers(in.<RaftEndpoint>list(i -> new Peer(i.text())))
              .setGroupMembersView(members)
              .setQuerySequenceNumber(in.natural())
              .setFlowControlSequenceNumber(in.natural())
              .build();
      case 4 ->
          MODELS
              .createInstallSnapshotResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(in.natural())
              .setRequestedSnapshotChunkIndex(0)
              .setQuerySequenceNumber(in.natural())
              .setFlowControlSequenceNumber(in.natural())
              .build();
      case 5 ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(in.index())
              .setLastLogIndex(in.natural())
              .build();
      case 6 ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setGranted(in.flag())
              .build();
      case 7 ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(in.index())
              .setLastLogIndex(in.natural())
              .setSticky(in.flag())
              .build();
      case 8 ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setGranted(in.flag())
              .build();
      default -> throw new In.Malformed("not a Raft message");
    };
  }

  private static LogEntry logEntry(Image.Entry entry) {
    return MODELS
        .createLogEntryBuilder()
        .setIndex(entry.index())
        .setTerm(entry.term())
        .setOperation(entry.bytes())
        .build();
  }

  private SnapshotChunk chunk(Image.Entry snapshot) {
    return MODELS
        .createSnapshotChunkBuilder()
        .setIndex(snapshot.index())
        .setTerm(snapshot.term())
        .setOperation(snapshot.bytes())
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .setGroupMembersView(members)
        .build();
  }
}
