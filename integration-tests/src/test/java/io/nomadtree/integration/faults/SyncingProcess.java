package io.nomadtree.integration.faults;

import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.simulator.checker.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A device process that saves one order and syncs, and prints a line when a chosen kind of frame
 * arrives, so that its parent can kill it there.
 */
final class SyncingProcess {
  static final Principal PRINCIPAL = SalesTree.createRep("rep", 1);

  private SyncingProcess() {}

  /** Takes the store, history file, URL, token, frame kind, and whether to block at the frame. */
  public static void main(String[] arguments) throws IOException {
    RecordedDevice rep =
        new RecordedDevice(
            PRINCIPAL.subject(),
            SqliteStore.open(Path.of(arguments[0])),
            HistoryFile.create(Path.of(arguments[1])),
            PRINCIPAL,
            arguments[3],
            List.of(arguments[2]));
    SyncFrame.KindCase frameKind = SyncFrame.KindCase.valueOf(arguments[4]);
    boolean blocksAtFrame = Boolean.parseBoolean(arguments[5]);
    rep.recordReplica();
    rep.transact(SalesTree.createThreeShardOrder(1));
    rep.setFrameListener(
        frame -> {
          // An empty batch of verdicts is a keep-alive frame.
          if (frame.getKindCase() == frameKind
              && (!frame.hasVerdicts() || frame.getVerdicts().getVerdictsCount() > 0)) {
            System.out.println(frameKind);
            if (blocksAtFrame) {
              System.in.readAllBytes();
            }
          }
        });
    rep.sync();
    System.exit(0);
  }
}
