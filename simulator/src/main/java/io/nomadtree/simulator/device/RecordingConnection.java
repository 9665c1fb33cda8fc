package io.nomadtree.simulator.device;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.simulator.checker.DeviceRecorder;
import java.io.IOException;
import java.util.function.Consumer;

/** Records each upload before it is sent, and each verdict and epoch when it arrives. */
record RecordingConnection(Connection connection, DeviceRecorder recorder) implements Connection {
  @Override
  public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
      throws IOException {
    recorder.recordRequest(request);
    connection.sync(
        call,
        request,
        frame -> {
          if (frame.hasVerdicts()) {
            recorder.recordVerdicts(frame.getVerdicts());
          } else if (frame.getEnd().getWatermark() != 0 && !request.getSkipDownload()) {
            recorder.recordEpoch(frame.getEnd());
          }
          frameConsumer.accept(frame);
        });
  }

  @Override
  public <T extends Message> T send(Call call, String path, Message request, Parser<T> replyParser)
      throws IOException {
    return connection.send(call, path, request, replyParser);
  }

  @Override
  public void close() {
    connection.close();
  }
}
