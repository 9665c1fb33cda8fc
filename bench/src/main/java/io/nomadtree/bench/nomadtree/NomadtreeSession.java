package io.nomadtree.bench.nomadtree;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.WireFormat;
import io.nomadtree.bench.workload.Session;
import io.nomadtree.bench.workload.Workload;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.io.IOException;

/** A sync as one HTTP request. An invalid transaction or a watermark below a verdict fails it. */
record NomadtreeSession(ApiConnection connection, Fleet fleet, SyncLog log, boolean skipsPull)
    implements Session {
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSORS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  @Override
  public Result sync(int syncIndex, Workload.Upload upload, long base) throws IOException {
    long startNanos = System.nanoTime();
    byte[] request =
        fleet.encodeUpload(
            upload,
            base,
            skipsPull ? SyncRequest.newBuilder() : fleet.createDownload(upload.deviceId(), base));
    ApiConnection.SyncReply reply;
    // A device runs one sync at a time. That matters only if the fleet is small.
    synchronized (fleet.getLock(upload.deviceId())) {
      reply =
          fleet
              .getLeaves()
              .recordUpload(upload, () -> fleet.syncAtHome(connection, upload.deviceId(), request));
    }
    log.add(syncIndex, reply, System.nanoTime() - startNanos);
    long watermark = reply.end().getWatermark();
    int refusedMask = 0;
    for (int i = 0; i < reply.verdicts().size(); i++) {
      Verdict verdict = reply.verdicts().get(i);
      if (verdict.getStatus() == VerdictStatus.INVALID || verdict.getTimestamp() > watermark) {
        throw new IllegalStateException(
            "sync " + syncIndex + " with watermark " + watermark + " has the verdict " + verdict);
      }
      refusedMask |= verdict.getStatus() == VerdictStatus.COMMITTED ? 0 : 1 << i;
    }
    long versionCount = 0;
    for (ByteString chunk : reply.chunks()) {
      versionCount += countVersions(chunk);
    }
    return new Result(refusedMask, watermark, versionCount);
  }

  @Override
  public void updatePrice(long priceId) throws IOException {
    fleet.incrementPrice(connection, priceId);
  }

  /** Counts nodes and field updates. Like the PostgreSQL client's rows, nodes are not decoded. */
  private static long countVersions(ByteString chunk) throws IOException {
    byte[] frame = chunk.toByteArray();
    CodedInputStream input =
        CodedInputStream.newInstance(
            DECOMPRESSORS
                .get()
                .decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame))));
    long count = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == Changes.UPDATES_FIELD_NUMBER) {
        count +=
            input
                .readMessage(NodeUpdate.parser(), ExtensionRegistryLite.getEmptyRegistry())
                .getFieldsCount();
      } else {
        input.skipField(tag);
        count++;
      }
    }
    return count;
  }
}
