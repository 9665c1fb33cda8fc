package io.nomadtree.client;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.Clock;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.protocol.RegisterResponse;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import java.io.IOException;
import java.net.ConnectException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** Answers each sync request with the next scripted reply, in simulated time. */
final class ScriptedServer implements Connection, Clock {
  static final long HOME_KEY = 77;

  interface Reply {
    void send(SyncRequest request, Consumer<SyncFrame> frameConsumer) throws IOException;
  }

  /** Answers a request other than a sync or a registration. */
  interface Responder {
    Message respond(Message request) throws IOException;
  }

  Responder responder =
      request -> {
        throw new ConnectException("connection refused");
      };

  final List<SyncRequest> requests = new ArrayList<>();
  final List<Call> calls = new ArrayList<>();
  final List<Long> delays = new ArrayList<>();
  long nowMillis;
  private final Deque<Reply> replies = new ArrayDeque<>();

  void addReply(Reply reply) {
    replies.add(reply);
  }

  /** Without an end or error frame, this is a dropped link. */
  void addReply(SyncFrame... frames) {
    addReply((request, frameConsumer) -> List.of(frames).forEach(frameConsumer));
  }

  void clearReplies() {
    replies.clear();
  }

  SyncRequest getLastRequest() {
    return requests.get(requests.size() - 1);
  }

  Call getLastCall() {
    return calls.get(calls.size() - 1);
  }

  /** Refuses the connection once the script is exhausted. */
  @Override
  public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
      throws IOException {
    calls.add(call);
    if (replies.isEmpty()) {
      throw new ConnectException("connection refused");
    }
    requests.add(request);
    replies.remove().send(request, frameConsumer);
  }

  @Override
  public <T extends Message> T send(Call call, String path, Message request, Parser<T> replyParser)
      throws IOException {
    if (!path.equals("/v1/register")) {
      return replyParser.parseFrom(responder.respond(request).toByteArray());
    }
    return replyParser.parseFrom(
        RegisterResponse.newBuilder().setHomeKey(HOME_KEY).build().toByteArray());
  }

  @Override
  public void close() {}

  @Override
  public long getUnixMillis() {
    return nowMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public void sleep(long millis) {
    delays.add(millis);
    nowMillis += millis;
  }
}
