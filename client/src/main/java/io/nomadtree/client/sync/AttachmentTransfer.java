package io.nomadtree.client.sync;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Failover;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.DownloadAttachmentRequest;
import io.nomadtree.protocol.DownloadAttachmentResponse;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UploadAttachmentRequest;
import io.nomadtree.protocol.UploadAttachmentResponse;
import io.nomadtree.protocol.UploadAttachmentResponse.Status;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends and receives the content of attachments in parts. Internal to the SDK; thread-safe. */
public final class AttachmentTransfer {
  private static final int MAX_UPLOAD_PART_BYTES = 1 << 20;
  private static final int MAX_DOWNLOAD_PART_BYTES = 4 << 20;

  /** Exceeds the time that a {@link PartSizer} allows for a part. */
  private static final long PART_TIMEOUT_MILLIS = 5000;

  /** The content to upload. */
  public interface Source {
    /** It can wait for more urgent work. Returns null to end the upload as unused. */
    byte @Nullable [] readPart(int offset, int byteCount) throws InterruptedException;
  }

  private final ClientOptions options;
  private final PartSizer uploadSizer = new PartSizer(MAX_UPLOAD_PART_BYTES);
  private final PartSizer downloadSizer = new PartSizer(MAX_DOWNLOAD_PART_BYTES);

  public AttachmentTransfer(ClientOptions options) {
    this.options = options;
  }

  /**
   * Uploads what the server lacks. The result's status is {@code INCOMPLETE} only if the timeout of
   * {@code failover} has expired.
   */
  public UploadAttachmentResponse upload(
      Attachment attachment, TransactionId transaction, Source source, Failover failover)
      throws InterruptedException {
    UploadAttachmentRequest.Builder request = createRequest(attachment, transaction);
    UploadAttachmentResponse response =
        UploadAttachmentResponse.newBuilder().setStatus(Status.INCOMPLETE).build();
    boolean isOffsetKnown = false;
    while (response.getStatus() == Status.INCOMPLETE) {
      int offset = response.getOffset();
      int byteCount = Math.min(uploadSizer.getPartBytes(), attachment.size() - offset);
      // Without content, the request asks where to continue.
      byteCount = isOffsetKnown || byteCount == attachment.size() ? byteCount : 0;
      byte[] content = source.readPart(offset, byteCount);
      if (content == null) {
        return response.toBuilder().setStatus(Status.UNUSED).build();
      }
      Call call = failover.createCall();
      if (call == null) {
        break;
      }
      request.setOffset(offset).setContent(UnsafeByteOperations.unsafeWrap(content));
      try {
        response = sendPart(call, request.build());
        isOffsetKnown = true;
        uploadSizer.recordSuccess(byteCount, failover.getCallMillis());
        failover.recordProgress();
      } catch (IOException | NomadtreeException e) {
        boolean isTooLarge =
            e instanceof NomadtreeException error && error.getCode() == ErrorCode.LIMIT_EXCEEDED;
        if (!isTooLarge || !uploadSizer.tryLowerLimit(byteCount)) {
          waitAfterFailure(e, uploadSizer, failover);
        }
      }
    }
    return response;
  }

  /** Asks for the status of an upload, and sends no content. Returns null after the timeout. */
  public @Nullable UploadAttachmentResponse queryStatus(
      Attachment attachment, TransactionId transaction, Failover failover)
      throws InterruptedException {
    UploadAttachmentRequest request = createRequest(attachment, transaction).build();
    for (Call call = failover.createCall(); call != null; call = failover.createCall()) {
      try {
        return sendPart(call, request);
      } catch (IOException | NomadtreeException e) {
        waitAfterFailure(e, uploadSizer, failover);
      }
    }
    return null;
  }

  /** As {@link #queryStatus}, with one attempt. Returns null if the link fails. */
  public @Nullable UploadAttachmentResponse tryQueryStatus(
      Attachment attachment, TransactionId transaction, Failover failover) {
    Call call = failover.createCall();
    try {
      return call == null ? null : sendPart(call, createRequest(attachment, transaction).build());
    } catch (IOException e) {
      return null;
    }
  }

  private static UploadAttachmentRequest.Builder createRequest(
      Attachment attachment, TransactionId transaction) {
    return UploadAttachmentRequest.newBuilder()
        .setAttachment(attachment.toString())
        .setTransaction(TransactionIds.format(transaction));
  }

  private UploadAttachmentResponse sendPart(Call call, UploadAttachmentRequest request)
      throws IOException {
    return options
        .connection()
        .send(
            call.withUploadMillis(PART_TIMEOUT_MILLIS),
            "/v1/attachments/upload",
            request,
            UploadAttachmentResponse.parser());
  }

  /**
   * Uploads {@code file}, and throws unless each timeout of {@code failovers} has seen progress.
   */
  public void uploadFile(
      Attachment attachment,
      TransactionId transaction,
      RandomAccessFile file,
      Supplier<Failover> failovers)
      throws InterruptedException {
    Source source =
        (offset, byteCount) -> {
          byte[] part = new byte[byteCount];
          try {
            file.seek(offset);
            file.readFully(part);
          } catch (IOException e) {
            throw new UncheckedIOException("cannot read the attachment's content: " + e, e);
          }
          return part;
        };
    for (int offset = 0; ; ) {
      Failover failover = failovers.get();
      UploadAttachmentResponse response = upload(attachment, transaction, source, failover);
      if (response.getStatus() == Status.STORED) {
        return;
      } else if (response.getStatus() != Status.INCOMPLETE) {
        throw new NomadtreeException(
            ErrorCode.NOT_FOUND,
            "transaction " + TransactionIds.format(transaction) + " has not written " + attachment);
      } else if (response.getOffset() <= offset) {
        throw new NomadtreeException(
            ErrorCode.UNAVAILABLE,
            "the upload has stopped at offset "
                + offset
                + "; last failure: "
                + failover.getLastFailure());
      }
      offset = response.getOffset();
    }
  }

  /**
   * Writes the content to {@code output}, and its last part only if the whole has the hash.
   *
   * @param failovers supplies the timeout of each part
   */
  public void download(Attachment attachment, OutputStream output, Supplier<Failover> failovers)
      throws IOException, InterruptedException {
    MessageDigest digest = Hashes.createSha256();
    for (int offset = 0; offset < attachment.size(); ) {
      ByteString part = downloadPart(attachment, offset, failovers.get());
      part.asReadOnlyByteBufferList().forEach(digest::update);
      offset += part.size();
      if (part.isEmpty()
          || (offset >= attachment.size()
              && !Attachment.formatDigest(digest).equals(attachment.sha256()))) {
        throw new NomadtreeException(
            ErrorCode.MALFORMED,
            "the downloaded content of " + attachment + " has another size or SHA-256");
      }
      part.writeTo(output);
    }
  }

  private ByteString downloadPart(Attachment attachment, int offset, Failover failover)
      throws InterruptedException {
    for (Call call = failover.createCall(); call != null; call = failover.createCall()) {
      DownloadAttachmentRequest request =
          DownloadAttachmentRequest.newBuilder()
              .setAttachment(attachment.toString())
              .setOffset(offset)
              .setMaxByteCount(downloadSizer.getPartBytes())
              .build();
      try {
        ByteString part =
            options
                .connection()
                .send(
                    call, "/v1/attachments/download", request, DownloadAttachmentResponse.parser())
                .getContent();
        downloadSizer.recordSuccess(part.size(), failover.getCallMillis());
        return part;
      } catch (IOException | NomadtreeException e) {
        waitAfterFailure(e, downloadSizer, failover);
      }
    }
    throw new NomadtreeException(
        ErrorCode.UNAVAILABLE,
        "no node sent the attachment from offset "
            + offset
            + " within the timeout; last failure: "
            + failover.getLastFailure());
  }

  private void waitAfterFailure(Exception failure, PartSizer sizer, Failover failover)
      throws InterruptedException {
    if (failure instanceof IOException) {
      sizer.recordFailure();
    }
    options.clock().sleep(failover.recordFailure(failure));
  }
}
