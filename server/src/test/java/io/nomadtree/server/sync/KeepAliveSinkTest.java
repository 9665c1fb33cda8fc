package io.nomadtree.server.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeepAliveSinkTest {
  private static final SyncFrame VERDICTS =
      SyncFrame.newBuilder()
          .setVerdicts(VerdictBatch.newBuilder().addVerdicts(Verdict.getDefaultInstance()))
          .build();

  private final Simulation simulation = new Simulation(1);
  private final List<SyncFrame> heldFrames = new ArrayList<>();
  private final List<SyncFrame> writtenFrames = new ArrayList<>();
  private KeepAliveSink sink;

  @BeforeEach
  void startSink() {
    SimulatedNode node = simulation.addNode(_ -> {});
    node.start();
    NodeService.FrameSink output =
        new NodeService.FrameSink() {
          @Override
          public CompletableFuture<Void> send(SyncFrame frame) {
            heldFrames.add(frame);
            writtenFrames.addAll(heldFrames);
            heldFrames.clear();
            return CompletableFuture.completedFuture(null);
          }

          @Override
          public CompletableFuture<Void> sendWithNext(SyncFrame frame) {
            heldFrames.add(frame);
            return CompletableFuture.completedFuture(null);
          }
        };
    sink = new KeepAliveSink(output, node.getProcess().createScheduler("test"));
    sink.start();
  }

  @Test
  void writesTheVerdictsWhileTheDownloadWaits() {
    var _ = sink.sendWithNext(VERDICTS);
    simulation.runFor(150);

    assertThat(writtenFrames).startsWith(VERDICTS);
  }

  @Test
  void addsNoFrameToAPromptDownload() {
    SyncFrame end = SyncFrame.newBuilder().setEnd(SyncEnd.getDefaultInstance()).build();
    var _ = sink.sendWithNext(VERDICTS);
    simulation.runFor(50);
    assertThat(writtenFrames).isEmpty();

    var _ = sink.send(end);
    simulation.runFor(5000);
    assertThat(writtenFrames).containsExactly(VERDICTS, end);
  }
}
