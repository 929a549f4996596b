package stratum;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** One node's connections. None is made until it is used. */
final class Node {
  private static final int MESSAGE_BYTES_MAX = 32 << 20;

  /** A connection with a call is pinged after so much silence, and given up after as much again. */
  private static final long KEEP_ALIVE_SECONDS = 10;

  final String address;
  final Link small;

  /** For what is large, or may bring much back. */
  final Link large;

  /** Watches may go unread, and so use up what a node allows one connection. */
  final SharedChannel watches = new SharedChannel();

  volatile boolean wasCalled;
  private final SharedChannel calls = new SharedChannel();
  private final Nodes nodes;

  final class SharedChannel {
    private ManagedChannel channel;

    synchronized ManagedChannel get() {
      // By itself, gRPC would wait for up to two minutes before it dials again.
      if (channel == null || channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
        close();
        channel = dial();
      }
      return nodes.loop.isClosed() ? channel.shutdownNow() : channel;
    }

    synchronized void close() {
      if (channel != null) {
        channel.shutdownNow();
        channel = null;
      }
    }
  }

  Node(Nodes nodes, String address) {
    this.nodes = nodes;
    this.address = address;
    small = new Link(this, nodes.loop);
    large = new Link(this, nodes.loop);
  }

  static boolean isAddress(String address) {
    try {
      URI parsed = URI.create("//" + address);
      boolean hasPort = address.matches("[^@]+:\\d{1,5}");
      return hasPort && address.equals(parsed.getRawAuthority()) && parsed.getPort() <= 65_535;
    } catch (IllegalArgumentException malformed) {
      return false;
    }
  }

  static CallOptions traced(CallOptions options, ClientStreamTracer tracer) {
    return options.withStreamTracerFactory(
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            return tracer;
          }
        });
  }

  boolean isUsable(List<Node> tried) {
    return !tried.contains(this) && !small.isSuspect() && !large.isSuspect();
  }

  boolean isTrusted() {
    return isUsable(List.of());
  }

  ManagedChannel dial() {
    return Grpc.newChannelBuilder("dns:///" + address, nodes.credentials())
        .executor(nodes.loop)
        .disableRetry()
        .disableServiceConfigLookUp()
        .proxyDetector(target -> null)
        .keepAliveTime(KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
        .keepAliveTimeout(KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
        .maxInboundMessageSize(MESSAGE_BYTES_MAX)
        .build();
  }

  /** One attempt at a call that no pipeline carries. */
  <Q, R> CompletableFuture<R> ask(MethodDescriptor<Q, R> method, Q request, long deadline) {
    AtomicBoolean wasSent = new AtomicBoolean();
    ClientStreamTracer tracer =
        new ClientStreamTracer() {
          @Override
          public void streamCreated(io.grpc.Attributes transport, Metadata headers) {
            wasSent.set(true);
          }
        };
    CompletableFuture<R> result = new CompletableFuture<>();
    ClientCall.Listener<R> listener =
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(R response) {
            result.complete(response);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            if (!result.isDone()) {
              result.completeExceptionally(
                  AttemptFailed.ofStatus(Node.this, wasSent.get(), status, trailers));
            }
          }
        };
    CallOptions options =
        CallOptions.DEFAULT.withDeadlineAfter(deadline - Loop.now(), TimeUnit.MILLISECONDS);
    // On the loop, the caller's gRPC context cannot cancel it.
    nodes.loop.execute(
        () -> start(calls.get().newCall(method, traced(options, tracer)), request, listener));
    return result;
  }

  void noteFailure(String message) {
    nodes.noteFailure(address, message);
  }

  Metadata headers() {
    return nodes.cluster.headers();
  }

  <Q, R> void start(ClientCall<Q, R> call, Q request, ClientCall.Listener<R> listener) {
    call.start(listener, headers());
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
  }

  /** Only on the loop. */
  void hangUp(String why) {
    small.hangUp(why);
    large.hangUp(why);
    calls.close();
    watches.close();
  }
}
