package stratum;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import stratum.StratumException.Kind;
import stratum.table.v1.Call;
import stratum.table.v1.Code;
import stratum.table.v1.Reply;
import stratum.table.v1.WriteId;

/** Sends one table's calls down one node's pipeline after another. */
record Calls(Nodes nodes, Sessions sessions, Routes routes) {
  static final String MISFIT = "a node's reply does not fit the request; check that it is Stratum";

  /** What a cluster says of a session from before it was restored, or its secret was changed. */
  private static final String FOREIGN_SESSION = "did not issue that session";

  /** What a node says of a kind of call that came after its release. */
  private static final String UNKNOWN_CALL = "the call is empty";

  CompletableFuture<Reply> read(ByteString partition, Call call, long deadline) {
    Retry retry = Retry.ofRead(nodes, deadline, Retry.CALL_PATIENCE);
    return retry.run(() -> attempt(retry, partition, call));
  }

  /** {@code call} is given the write's ID, and whether an earlier attempt may have taken effect. */
  CompletableFuture<Reply> writeOnce(
      ByteString partition, BiFunction<WriteId, Boolean, Call> call, long deadline) {
    Retry retry = Retry.ofChange(nodes, deadline, Retry.CALL_PATIENCE);
    Numbering numbering = new Numbering(sessions);
    return retry
        .run(
            () ->
                numbering
                    .id(deadline)
                    .thenApply(id -> call.apply(id, retry.mayHaveChanged()))
                    .thenCompose(numbered -> attempt(retry, partition, numbered))
                    .whenComplete((reply, error) -> numbering.noteFailure(error)))
        .whenComplete((reply, error) -> numbering.settle());
  }

  /** Another process may have sent it, so no other session can take the place of its own. */
  CompletableFuture<Reply> writeAsNumbered(ByteString partition, Call call, long deadline) {
    Retry retry = Retry.ofChange(nodes, deadline, Retry.CALL_PATIENCE);
    return retry.run(
        () ->
            attempt(retry, partition, call)
                .exceptionallyCompose(
                    error ->
                        CompletableFuture.failedFuture(
                            expiryIn(error) == null
                                ? error
                                : new StratumException(Kind.OUTCOME_UNKNOWN, error.getMessage()))));
  }

  /** It keeps a write's ID until the session expires. Its retry ends there if it is in doubt. */
  private static final class Numbering {
    private final Sessions sessions;
    private Sessions.Session session;
    private WriteId id;

    Numbering(Sessions sessions) {
      this.sessions = sessions;
    }

    CompletableFuture<WriteId> id(long deadline) {
      if (id != null) {
        return CompletableFuture.completedFuture(id);
      }
      return sessions.live(deadline).thenApply(this::begin);
    }

    private WriteId begin(Sessions.Session live) {
      session = live;
      id = live.begin();
      return id;
    }

    void noteFailure(Throwable error) {
      AttemptFailed expiry = expiryIn(error);
      if (expiry != null) {
        sessions.forget(session, expiry.node);
        settle();
      }
    }

    void settle() {
      if (id != null) {
        session.settle(id);
        id = null;
      }
    }
  }

  private static AttemptFailed expiryIn(Throwable error) {
    Throwable cause = Futures.causeOf(error);
    return cause instanceof AttemptFailed it && it.code == Code.CODE_SESSION_EXPIRED ? it : null;
  }

  private CompletableFuture<Reply> attempt(Retry retry, ByteString partition, Call call) {
    boolean isSmall = retry.sending(call).getSerializedSize() <= Link.SMALL_BYTES_MAX;
    Node node = routes.pick(partition, retry);
    Link link = isSmall && !call.hasScan() ? node.small : node.large;
    // Haste once is enough: the call may be what keeps the node quiet.
    return link.send(call, retry.attemptDeadline(), retry.unanswered == 0)
        .thenApply(reply -> checked(node, call, reply));
  }

  private static Reply checked(Node node, Call call, Reply reply) {
    if (!reply.hasFailure()) {
      if (fits(call, reply)) {
        return reply;
      }
      throw AttemptFailed.lost(node, true, MISFIT);
    }
    String why = reply.getFailure().getMessage();
    boolean isInvalid = reply.getFailure().getCode() == Code.CODE_INVALID;
    if (isInvalid && why.contains(FOREIGN_SESSION)) {
      throw new AttemptFailed(node, Code.CODE_SESSION_EXPIRED, why, 0);
    } else if (isInvalid && why.startsWith(UNKNOWN_CALL)) {
      throw AttemptFailed.lost(node, false, "the node is too old for this call; upgrade it");
    }
    throw AttemptFailed.of(node, reply.getFailure());
  }

  private static boolean fits(Call call, Reply reply) {
    return switch (call.getRequestCase()) {
      case GET -> reply.hasGet();
      case SCAN -> reply.hasScan();
      case WRITE, CONDITIONAL_WRITE -> reply.hasWrite();
      case TRANSACT -> reply.hasTransact();
      case LOOK_UP -> reply.hasLookUp();
      case REQUEST_NOT_SET -> false;
    };
  }
}
