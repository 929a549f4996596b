package stratum;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import stratum.StratumException.Kind;
import stratum.table.v1.OpenSessionRequest;
import stratum.table.v1.OpenSessionResponse;
import stratum.table.v1.TableStoreGrpc;
import stratum.table.v1.WriteId;

/** A client's session, which it opens at the first write and replaces when it has expired. */
final class Sessions {
  private final Nodes nodes;
  private CompletableFuture<Session> current;

  /** The last node to refuse one. A node that is cut off opens sessions too old for new tables. */
  private volatile List<Node> openers = List.of();

  /** It numbers writes, so that the cluster can tell a retry from a new write. */
  static final class Session {
    private final ByteString id;
    private final TreeSet<Long> unsettled = new TreeSet<>();
    private long lastRequest;

    Session(ByteString id) {
      this.id = id;
    }

    synchronized WriteId begin() {
      unsettled.add(++lastRequest);
      WriteId.Builder write = WriteId.newBuilder().setSession(id).setRequest(lastRequest);
      return write.setSettledBelow(unsettled.first()).build();
    }

    /** Lets a later write tell the cluster to forget this one's answer. */
    synchronized void settle(WriteId write) {
      unsettled.remove(write.getRequest());
    }
  }

  Sessions(Nodes nodes) {
    this.nodes = nodes;
  }

  CompletableFuture<ByteString> open(long deadline) {
    OpenSessionRequest request = OpenSessionRequest.getDefaultInstance();
    return Retry.ofRead(nodes, deadline, Retry.CALL_PATIENCE)
        .ask(TableStoreGrpc.getOpenSessionMethod(), request, openers)
        .thenApply(OpenSessionResponse::getSession);
  }

  /** All waiting writes get the same one. If the write that opens it gives up, another goes on. */
  synchronized CompletableFuture<Session> live(long deadline) {
    if (current == null || current.isCompletedExceptionally()) {
      current = open(deadline).thenApply(Session::new);
      return current;
    } else if (current.isDone() && !current.isCompletedExceptionally()) {
      return current;
    }
    return current
        .copy()
        .orTimeout(deadline - Loop.now() + 1, TimeUnit.MILLISECONDS)
        .exceptionallyComposeAsync(
            error -> Loop.now() < deadline ? live(deadline) : late(), nodes.loop);
  }

  synchronized void forget(Session expired, Node refuser) {
    openers = List.of(refuser);
    if (current != null && !current.isCompletedExceptionally() && current.getNow(null) == expired) {
      current = null;
    }
  }

  private static CompletableFuture<Session> late() {
    String why = "the time is up, and no node has opened a session";
    return CompletableFuture.failedFuture(new StratumException(Kind.REFUSED, why));
  }
}
