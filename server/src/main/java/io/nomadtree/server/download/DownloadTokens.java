package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Scope;
import io.nomadtree.core.codec.SubscriptionLists;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.proto.ResumeState;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The resume tokens and the cursor of one download. Those of a small scope contain it. A large
 * scope is only named, so that their size does not depend on it. For one thread at a time.
 */
final class DownloadTokens {
  private final TokenSigner signer;
  private final DownloadRequest request;
  private final NamedValues values;
  private ScopeCodec.@Nullable Table scopes;

  DownloadTokens(TokenSigner signer, DownloadRequest request, NamedValues values) {
    this.signer = signer;
    this.request = request;
    this.values = values;
  }

  /** Throws {@code CURSOR_INVALID} if the tasks refer to other scopes than the request has. */
  List<ScanTask> decodeTasks(ResumeState state) {
    if (!request.hasCompactTokens) {
      return ScanTask.decode(state.getTasks());
    }
    ScopeCodec.Table table = getScopeTable(state.getFrom());
    if (!table.digest().equals(state.getScopesDigest())) {
      throw new NomadtreeException(
          ErrorCode.CURSOR_INVALID, "the scope has changed since the resume token was issued");
    }
    return ScanTask.decode(state.getTasks(), table.codec());
  }

  ByteString createResumeToken(
      long from,
      CursorState.Builder target,
      Supplier<ByteString> anchors,
      Collection<ScanTask> tasks) {
    ResumeState.Builder state = ResumeState.newBuilder().setFrom(from);
    if (request.hasCompactTokens) {
      ScopeCodec.Table table = getScopeTable(from);
      state.setScopesDigest(table.digest()).setTasks(ScanTask.encode(tasks, table.codec()));
    } else {
      target.setAnchors(anchors.get()).addAllScope(request.subscriptions);
      state.setTasks(ScanTask.encode(tasks));
    }
    return signer.sign(TokenSigner.Purpose.RESUME_TOKEN, state.setTarget(target).build());
  }

  private ScopeCodec.Table getScopeTable(long from) {
    if (scopes == null) {
      CursorState cursor = from == 0 ? null : request.cursor;
      scopes =
          ScopeCodec.createTable(
              request.buildScope(),
              cursor == null ? Scope.STUB : DownloadRequest.buildScope(cursor));
    }
    return scopes;
  }

  /**
   * Sets the scope, the cursor and the pin proof of {@code end}. {@code anchors} is empty if they
   * are unknown.
   */
  void completeEnd(SyncEnd.Builder end, CursorState.Builder cursor, ByteString anchors) {
    if (!request.hasNamedSubscriptions) {
      end.addAllScope(request.subscriptions);
      embedScope(cursor, anchors);
    } else {
      SubscriptionLists.encodeScope(request.requested, request.subscriptions, end);
      // The device can upload exactly these bytes.
      ByteString scope =
          SubscriptionLists.serialize(
              SubscriptionLists.decodeScope(request.requested, end.build()));
      if (scope.size() > Limits.MAX_NAMED_VALUE_BYTES) {
        embedScope(cursor, anchors);
      } else if (anchors.isEmpty()) {
        cursor.setScopeDigest(values.storeValues(scope).getFirst());
      } else {
        List<ByteString> digests = values.storeValues(scope, anchors);
        cursor.setScopeDigest(digests.getFirst()).setAnchorsDigest(digests.getLast());
        cursor.setRequestDigest(request.isNarrowed ? ByteString.EMPTY : request.digest);
      }
    }
    end.setCursor(signer.sign(TokenSigner.Purpose.CURSOR, cursor.build()));
    CursorState proof =
        CursorState.newBuilder()
            .setEpoch(cursor.getEpoch())
            .setWatermark(cursor.getWatermark())
            .setRegistration(cursor.getRegistration())
            .setPin(cursor.getPin())
            .build();
    end.setPinProof(signer.sign(TokenSigner.Purpose.PIN_PROOF, proof));
  }

  private void embedScope(CursorState.Builder cursor, ByteString anchors) {
    cursor.setAnchors(anchors).setRequestDigest(request.digest).setIsNarrowed(request.isNarrowed);
    if (request.isNarrowed || anchors.isEmpty()) {
      cursor.addAllScope(request.subscriptions);
    }
  }
}
