package org.gareplay.server.replication;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** The wire format of MicroRaft's messages. Snapshots and membership changes are never sent. */
final class RaftCodec {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
  static final String GROUP_ID = "origin";
  static final int MAX_BATCH_SIZE = 256;
  static final int MAX_INDEX = 1 << 30;

  private static final int APPEND_REQUEST = 1;
  private static final int APPEND_SUCCESS = 2;
  private static final int APPEND_FAILURE = 3;
  private static final int PRE_VOTE_REQUEST = 4;
  private static final int PRE_VOTE_RESPONSE = 5;
  private static final int VOTE_REQUEST = 6;
  private static final int VOTE_RESPONSE = 7;

  // What an entry holds besides its payload.
  private static final int NO_ATTACHMENT = 0;
  private static final int BLOB_ATTACHMENT = 1;
  private static final int EXCLUSION_ATTACHMENT = 2;

  private RaftCodec() {}

  static void writeMessage(WireWriter writer, RaftMessage message, LogStore store) {
    writer.writeInt32(message.getTerm());
    if (message instanceof AppendEntriesRequest request) {
      new LogPosition(request.getPreviousLogTerm(), request.getPreviousLogIndex())
          .writeTo(writer.writeInt8(APPEND_REQUEST));
      writer
          .writeInt32((int) request.getCommitIndex())
          .writeInt64(request.getFlowControlSequenceNumber());
      writer.writeList(
          request.getLogEntries(),
          (out, entry) -> writeEntry(out, entry, store.readPayload(entry.getIndex())));
    } else if (message instanceof AppendEntriesSuccessResponse response) {
      writer.writeInt8(APPEND_SUCCESS).writeInt32((int) response.getLastLogIndex());
      writer.writeInt64(response.getFlowControlSequenceNumber());
    } else if (message instanceof AppendEntriesFailureResponse response) {
      writer.writeInt8(APPEND_FAILURE).writeInt32((int) response.getExpectedNextIndex());
      writer.writeInt64(response.getFlowControlSequenceNumber());
    } else if (message instanceof PreVoteRequest request) {
      new LogPosition(request.getLastLogTerm(), request.getLastLogIndex())
          .writeTo(writer.writeInt8(PRE_VOTE_REQUEST));
    } else if (message instanceof PreVoteResponse response) {
      writer.writeInt8(PRE_VOTE_RESPONSE).writeBoolean(response.isGranted());
    } else if (message instanceof VoteRequest request) {
      new LogPosition(request.getLastLogTerm(), request.getLastLogIndex())
          .writeTo(writer.writeInt8(VOTE_REQUEST));
    } else {
      writer.writeInt8(VOTE_RESPONSE).writeBoolean(((VoteResponse) message).isGranted());
    }
  }

  static RaftMessage readMessage(WireReader reader, RaftEndpoint sender) {
    int term = readTerm(reader);
    int typeCode = reader.readUint8();
    return switch (typeCode) {
      case APPEND_REQUEST ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(readTerm(reader))
              .setPreviousLogIndex(readIndex(reader))
              .setCommitIndex(readIndex(reader))
              .setFlowControlSequenceNumber(reader.readInt64())
              .setLogEntries(reader.readList(MAX_BATCH_SIZE + 1, RaftCodec::readEntry))
              .build();
      case APPEND_SUCCESS ->
          createAppendSuccess(sender, term, readIndex(reader), reader.readInt64());
      case APPEND_FAILURE ->
          createAppendFailure(sender, term, readIndex(reader), reader.readInt64());
      case PRE_VOTE_REQUEST ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(readTerm(reader))
              .setLastLogIndex(readIndex(reader))
              .build();
      case PRE_VOTE_RESPONSE ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
      case VOTE_REQUEST ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(readTerm(reader))
              .setLastLogIndex(readIndex(reader))
              .setSticky(true)
              .build();
      case VOTE_RESPONSE ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
      default -> throw new UnknownTypeException("Raft message", typeCode);
    };
  }

  static RaftMessage createAppendSuccess(
      RaftEndpoint sender, int term, long lastIndex, long sequenceNumber) {
    return MODELS
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(term)
        .setLastLogIndex(lastIndex)
        .setFlowControlSequenceNumber(sequenceNumber)
        .build();
  }

  static RaftMessage createAppendFailure(
      RaftEndpoint sender, int term, long nextIndex, long sequenceNumber) {
    return MODELS
        .createAppendEntriesFailureResponseBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(term)
        .setExpectedNextIndex(nextIndex)
        .setFlowControlSequenceNumber(sequenceNumber)
        .build();
  }

  /** Returns a request that matches every log, and only shows that the leader is alive. */
  static AppendEntriesRequest createHeartbeat(RaftEndpoint sender, int term) {
    return MODELS
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(term)
        .setLogEntries(List.of())
        .build();
  }

  static AppendEntriesRequest.AppendEntriesRequestBuilder copyRequest(
      AppendEntriesRequest request) {
    return MODELS
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(request.getSender())
        .setTerm(request.getTerm())
        .setPreviousLogTerm(request.getPreviousLogTerm())
        .setPreviousLogIndex(request.getPreviousLogIndex())
        .setCommitIndex(request.getCommitIndex())
        .setFlowControlSequenceNumber(request.getFlowControlSequenceNumber())
        .setLogEntries(request.getLogEntries());
  }

  static WireWriter writeEntry(WireWriter writer, LogEntry entry, byte[] payload) {
    Operation operation = Operation.fromEntry(entry);
    new LogPosition(entry.getTerm(), entry.getIndex()).writeTo(writer);
    writer.writeInt32((int) operation.knownCommitIndex);
    if (operation.blob != null) {
      operation.blob.writeTo(writer.writeInt8(BLOB_ATTACHMENT));
    } else if (operation.excludedId != null) {
      writer.writeInt8(EXCLUSION_ATTACHMENT).writeInt8(operation.excludedId);
    } else {
      writer.writeInt8(NO_ATTACHMENT);
    }
    return writer.writeBlob(payload);
  }

  static LogEntry readEntry(WireReader reader) {
    LogPosition position = LogPosition.readFrom(reader);
    int knownCommitIndex = readIndex(reader);
    int attachment =
        WireReader.checkRange(
            "attachment", reader.readUint8(), NO_ATTACHMENT, EXCLUSION_ATTACHMENT);
    Operation operation =
        new Operation(
            knownCommitIndex,
            attachment == BLOB_ATTACHMENT ? BlobId.readFrom(reader) : null,
            attachment == EXCLUSION_ATTACHMENT
                ? Integer.valueOf(
                    WireReader.checkRange("excluded id", reader.readInt8(), Exclusions.NONE, 2))
                : null,
            reader.readBlob());
    return MODELS
        .createLogEntryBuilder()
        .setTerm(position.term())
        .setIndex(position.index())
        .setOperation(operation)
        .build();
  }

  static int readTerm(WireReader reader) {
    return reader.readInt32("term", 0, 1 << 30);
  }

  static int readIndex(WireReader reader) {
    return reader.readInt32("log index", 0, MAX_INDEX);
  }
}
