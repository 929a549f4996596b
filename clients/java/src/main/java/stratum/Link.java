package stratum;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import stratum.table.v1.Call;
import stratum.table.v1.Code;
import stratum.table.v1.Replies;
import stratum.table.v1.Reply;
import stratum.table.v1.TableStoreGrpc;

/**
 * One pipeline to one node. It opens when it is needed, and closes when it is idle. Its private
 * methods run on the client's {@link Loop}. Times are in milliseconds.
 */
final class Link {
  /** A larger request takes a node's link for large calls, since all else would wait behind it. */
  static final int SMALL_BYTES_MAX = 32 << 10;

  private static final int BATCH_BYTES_MAX = 256 << 10;

  /** Time is counted in ticks, so that a pause of this process is not taken for the node's. */
  private static final long TICK = 25;

  /** A node that owes replies and answers not even a ping is avoided after this. */
  private static final long QUIET_MAX = 200;

  /** Its stream is ended after this. A busy node's next streams get up to four times as long. */
  private static final long SILENCE_MAX = 1000;

  /** What was sent may still be on its way over a slow network, for so long. */
  private static final long BYTES_A_MILLISECOND_MIN = 256;

  private static final long CONNECTING_MAX = 20_000;
  private static final long IDLE_MAX = 60_000;
  private static final long REDIAL_PAUSE = 50;
  private static final long PROBE_PAUSE_MAX = 2000;

  private final Node node;
  private final Loop loop;
  private final Queue<Attempt> arriving = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWoken = new AtomicBoolean();

  /** Whoever removes one must give it its result. */
  private final Map<Long, Attempt> pending = new HashMap<>();

  private final Queue<Attempt> unsent = new ArrayDeque<>();
  private volatile boolean isSuspect;
  private volatile long nextProbe = Loop.now();
  private Stream stream;
  private boolean isResting;
  private long lastTag;

  /** How many streams have broken since the node was last heard. */
  private int failures;

  private static final class Attempt extends CompletableFuture<Reply> {
    Call call;
    long deadline;
    boolean isHasty;
    boolean wasSent;
  }

  Link(Node node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  /** A hasty attempt is lost as soon as the node becomes suspect. */
  CompletableFuture<Reply> send(Call call, long deadline, boolean isHasty) {
    Attempt attempt = new Attempt();
    attempt.call = call;
    attempt.deadline = deadline;
    attempt.isHasty = isHasty;
    arriving.add(attempt);
    if (isWoken.compareAndSet(false, true)) {
      loop.execute(this::takeArrivals);
    }
    return attempt;
  }

  /** Whether the node is better avoided. While it is, asking has it probed. */
  boolean isSuspect() {
    if (isSuspect) {
      probe();
    }
    return isSuspect;
  }

  /** Finds out whether the node answers, unless that was tried lately. */
  void probe() {
    if (Loop.now() >= nextProbe) {
      nextProbe = Loop.now() + QUIET_MAX;
      loop.execute(() -> open(true));
    }
  }

  /** Only on the loop. */
  void hangUp(String why) {
    if (stream != null) {
      stream.end();
    }
    lose(it -> true, why);
  }

  private void takeArrivals() {
    isWoken.set(false);
    for (Attempt attempt = arriving.poll(); attempt != null; attempt = arriving.poll()) {
      attempt.call = attempt.call.toBuilder().setTag(++lastTag).build();
      pending.put(lastTag, attempt);
      unsent.add(attempt);
    }
    open(false);
  }

  private void open(boolean wantsPing) {
    if (loop.isClosed()) {
      hangUp("the client is closed");
    } else if (!isResting && (wantsPing || !pending.isEmpty())) {
      if (stream == null) {
        stream = new Stream();
        stream.start();
      }
      stream.flush(wantsPing);
    }
  }

  private List<Attempt> take(Predicate<Attempt> isMeant) {
    List<Attempt> taken = new ArrayList<>();
    pending.values().removeIf(it -> isMeant.test(it) && taken.add(it));
    unsent.removeIf(isMeant);
    return taken;
  }

  private void lose(Predicate<Attempt> isLost, String why) {
    for (Attempt attempt : take(isLost)) {
      attempt.completeExceptionally(AttemptFailed.lost(node, attempt.wasSent, why));
    }
  }

  private void breakOff(String why) {
    isSuspect = true;
    isResting = true;
    failures++;
    long pause = Math.min(PROBE_PAUSE_MAX, REDIAL_PAUSE << Math.min(failures, 8));
    nextProbe = Loop.now() + Loop.jitter(pause);
    hangUp(why);
    loop.after(
        Loop.jitter(REDIAL_PAUSE),
        () -> {
          isResting = false;
          open(false);
        });
  }

  /** It has a connection of its own, since one that a firewall has forgotten is of no more use. */
  private final class Stream extends ClientCall.Listener<Replies> {
    private final ManagedChannel channel = node.dial();
    private final AtomicBoolean hasProgressed = new AtomicBoolean();
    private ClientCall<stratum.table.v1.Calls, Replies> pipeline;
    private boolean isConnected;
    private boolean isPingUnsent;
    private boolean isOwedReply;
    private long bytesSinceHeard;
    private long silence;
    private long stall;
    private long idleness;

    void start() {
      // One message may take seconds to arrive.
      ClientStreamTracer tracer =
          new ClientStreamTracer() {
            @Override
            public void inboundWireSize(long bytes) {
              hasProgressed.set(true);
            }
          };
      CallOptions options = Node.traced(CallOptions.DEFAULT, tracer);
      pipeline = channel.newCall(TableStoreGrpc.getPipelineMethod(), options);
      pipeline.start(this, node.headers());
      pipeline.request(1);
      loop.after(TICK, this::tick);
    }

    void end() {
      stream = null;
      channel.shutdownNow();
    }

    /** A ping is a call that asks for nothing, which a node refuses at once. */
    void flush(boolean wantsPing) {
      isPingUnsent |= wantsPing && !isOwedReply;
      isOwedReply |= wantsPing;
      while (isConnected && pipeline.isReady() && (isPingUnsent || !unsent.isEmpty())) {
        var batch = stratum.table.v1.Calls.newBuilder();
        if (isPingUnsent) {
          batch.addCalls(Call.getDefaultInstance());
          isPingUnsent = false;
        }
        int bytes = 0;
        while (bytes < BATCH_BYTES_MAX && !unsent.isEmpty()) {
          Attempt attempt = unsent.remove();
          attempt.wasSent = true;
          bytes += attempt.call.getSerializedSize();
          batch.addCalls(attempt.call);
        }
        bytesSinceHeard += bytes;
        pipeline.sendMessage(batch.build());
      }
    }

    @Override
    public void onReady() {
      if (stream == this) {
        stall = isConnected ? stall : 0;
        isConnected = true;
        flush(false);
      }
    }

    @Override
    public void onMessage(Replies replies) {
      if (stream != this) {
        return;
      }
      isSuspect = isOwedReply = false;
      bytesSinceHeard = silence = stall = failures = 0;
      for (Reply reply : replies.getRepliesList()) {
        Attempt attempt = pending.remove(reply.getTag());
        if (attempt != null) {
          attempt.complete(reply);
        }
      }
      pipeline.request(1);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (stream != this) {
        return;
      }
      String why = AttemptFailed.describe(status);
      // A node turns a stream away only once it has answered all that it has read.
      boolean isDenied = status.getCode() == Status.Code.PERMISSION_DENIED;
      List<Attempt> turnedAway = take(it -> isDenied || ClusterName.isRefusal(why));
      node.noteFailure(why);
      breakOff(why);
      Code code = isDenied ? Code.CODE_DENIED : Code.CODE_REFUSED;
      turnedAway.forEach(it -> it.completeExceptionally(new AttemptFailed(node, code, why, 0)));
    }

    /** Deadlines are checked here, so that no call needs a timer. */
    private void tick() {
      if (stream != this) {
        return;
      }
      if (pending.isEmpty() && !isOwedReply) {
        idleness += TICK;
      } else {
        idleness = 0;
        flush(silence > 0);
        silence += TICK;
        stall = hasProgressed.getAndSet(false) ? 0 : stall + TICK;
      }
      long now = Loop.now();
      boolean isQuiet = silence > QUIET_MAX;
      isSuspect |= isQuiet;
      lose(it -> now >= it.deadline || isQuiet && it.isHasty, "no reply came in time");
      long sending = bytesSinceHeard / BYTES_A_MILLISECOND_MIN;
      long stallMax = (SILENCE_MAX << Math.min(failures, 2)) + sending;
      if (stall >= (isConnected ? stallMax : CONNECTING_MAX)) {
        breakOff("the node said nothing for " + silence + " ms");
      } else if (idleness >= IDLE_MAX) {
        end();
      } else {
        loop.after(TICK, this::tick);
      }
    }
  }
}
