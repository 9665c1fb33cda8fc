package io.nomadtree.client;

import io.nomadtree.client.connection.Failover;
import io.nomadtree.client.state.HeldAttachment;
import io.nomadtree.client.state.LocalState;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.UploadAttachmentResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Uploads and reads the attachments of a {@link Device}. Thread-safe. */
final class DeviceAttachments {
  private static final int READ_PART_BYTES = 1 << 20;

  private final LocalState local;
  private final ServerClient server;
  private final Lock syncLock;
  private final Lock uploadLock = new ReentrantLock();

  /** No part is sent while another thread holds {@code syncLock}. */
  DeviceAttachments(LocalState local, ServerClient server, Lock syncLock) {
    this.local = local;
    this.server = server;
    this.syncLock = syncLock;
  }

  List<PendingAttachment> listPending() {
    List<PendingAttachment> pending = new ArrayList<>();
    for (HeldAttachment held : HeldAttachment.listAll(local)) {
      if (!held.isStored()) {
        pending.add(
            new PendingAttachment(held.getAttachment(), held.getTransaction(), held.isDamaged()));
      }
    }
    return pending;
  }

  AttachmentResult uploadAll(Duration timeout) {
    Failover failover = server.createFailover(timeout);
    int storedCount = 0;
    StoreException loadFailure = null;
    try {
      if (uploadLock.tryLock(failover.getRemainingMillis(), TimeUnit.MILLISECONDS)) {
        try {
          local.refreshSubject();
          loadFailure = HeldAttachment.retryLoad(local);
          storedCount = uploadEach(listUploadable(), failover);
        } finally {
          uploadLock.unlock();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (loadFailure != null) {
      throw loadFailure;
    }
    return new AttachmentResult(storedCount, listPending().size(), failover.getLastFailure());
  }

  /** Returns the number stored. It throws the first failure only after it has tried them all. */
  private int uploadEach(List<HeldAttachment> uploads, Failover failover)
      throws InterruptedException {
    int storedCount = 0;
    RuntimeException firstFailure = null;
    for (HeldAttachment held : uploads) {
      try {
        storedCount += failover.getRemainingMillis() > 0 && upload(held, failover) ? 1 : 0;
      } catch (NomadtreeException | StoreException e) {
        firstFailure = firstFailure != null ? firstFailure : e;
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
    return storedCount;
  }

  /**
   * Deletes the attachments whose erasure only the server knows of. Returns false unless it has
   * answered for each. It repeats no request, because a sync is waiting, and a node rejects these
   * while its archive is down or other syncs are queued.
   */
  boolean tryDeleteErased(Failover failover) {
    for (HeldAttachment held : HeldAttachment.listAll(local)) {
      try {
        UploadAttachmentResponse response =
            held.needsErasureCheck()
                ? server.transfer.tryQueryStatus(
                    held.getAttachment(), held.getTransaction(), failover)
                : UploadAttachmentResponse.getDefaultInstance();
        if (response == null) {
          return false;
        }
        storeStatus(held, response);
      } catch (NomadtreeException e) {
        // A cluster without an archive answers no upload.
        return e.getCode() == ErrorCode.UNSUPPORTED_VERSION;
      }
    }
    return true;
  }

  void readContent(Attachment attachment, OutputStream output) throws IOException {
    for (HeldAttachment held : HeldAttachment.listAll(local)) {
      if (held.getAttachment().equals(attachment) && held.verifyContent()) {
        for (int offset = 0; offset < attachment.size(); offset += READ_PART_BYTES) {
          byte[] part =
              held.readContent(offset, Math.min(READ_PART_BYTES, attachment.size() - offset));
          if (part == null) {
            throw new NomadtreeException(
                ErrorCode.UNAVAILABLE, "a sync has deleted the device's copy; read it again");
          }
          output.write(part);
        }
        return;
      }
    }
    server.downloadAttachment(attachment, output);
  }

  /** The smallest is first, so that a signature does not wait for a video. */
  private List<HeldAttachment> listUploadable() {
    List<HeldAttachment> uploadable = HeldAttachment.listAll(local);
    uploadable.removeIf(held -> held.isStored() || !held.hasVerdict());
    uploadable.sort(Comparator.comparingInt(held -> held.getAttachment().size()));
    return uploadable;
  }

  /** Returns whether the server has stored it. */
  private boolean upload(HeldAttachment held, Failover failover) throws InterruptedException {
    if (held.isDamaged() && !held.verifyContent()) {
      // The server can have the content already, or no use for it.
      UploadAttachmentResponse status =
          server.transfer.queryStatus(held.getAttachment(), held.getTransaction(), failover);
      return status != null && storeStatus(held, status);
    }
    UploadAttachmentResponse response;
    try {
      response =
          server.transfer.upload(
              held.getAttachment(),
              held.getTransaction(),
              (offset, byteCount) -> {
                waitForSync(failover);
                byte[] part = held.readContent(offset, byteCount);
                if (part != null && part.length < byteCount) {
                  throw new StoreException("the content of an attachment is truncated", null);
                }
                return part;
              },
              failover);
    } catch (NomadtreeException | StoreException e) {
      boolean canBeDamage =
          !(e instanceof NomadtreeException error) || error.getCode() == ErrorCode.MALFORMED;
      if (canBeDamage && !held.verifyContent()) {
        return false;
      }
      throw e;
    }
    return storeStatus(held, response);
  }

  /** Returns whether the server has stored it. */
  private static boolean storeStatus(HeldAttachment held, UploadAttachmentResponse response) {
    switch (response.getStatus()) {
      case STORED -> held.markStored(response.getTimestamp());
      case UNUSED -> held.delete();
      case DEFERRED -> held.deleteIfAttachedAgain();
      default -> {}
    }
    return response.getStatus() == UploadAttachmentResponse.Status.STORED;
  }

  private void waitForSync(Failover failover) throws InterruptedException {
    if (syncLock.tryLock(failover.getRemainingMillis(), TimeUnit.MILLISECONDS)) {
      syncLock.unlock();
    }
  }
}
