package io.nomadtree.cli.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.attachment.UploadName;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.AttachmentObjectRequest;
import io.nomadtree.server.proto.AttachmentObjectResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The objects of a running cluster's attachments. It can only read and add them. */
record ClusterObjects(ClusterConnection cluster) implements ObjectStore {
  @Override
  public CompletableFuture<Void> putObject(String name, ByteString content) {
    return send(AttachmentObjectRequest.newBuilder().setPut(name).setContent(content))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Optional<ByteString>> getObject(String name) {
    return send(AttachmentObjectRequest.newBuilder().setGet(name))
        .thenApply(
            response ->
                response.hasContent() ? Optional.of(response.getContent()) : Optional.empty());
  }

  /** The backup before an upgrade meets nodes that lack the route, or that know no receipts. */
  @Override
  public CompletableFuture<List<String>> listDirectory(String directory) {
    return send(AttachmentObjectRequest.newBuilder().setList(directory))
        .<List<String>>thenApply(AttachmentObjectResponse::getNamesList)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof NomadtreeException error
                        && (error.getCode() == ErrorCode.NOT_FOUND
                            || (error.getCode() == ErrorCode.MALFORMED
                                && directory.equals(UploadName.RECEIPT_DIRECTORY)))
                    ? CompletableFuture.completedFuture(List.of())
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public CompletableFuture<Boolean> putObjectIfAbsent(String name, ByteString content) {
    throw new UnsupportedOperationException("the API has no conditional write");
  }

  @Override
  public CompletableFuture<Void> deleteObject(String name) {
    throw new UnsupportedOperationException("only an erasure deletes an attachment");
  }

  private CompletableFuture<AttachmentObjectResponse> send(
      AttachmentObjectRequest.Builder request) {
    return CompletableFuture.supplyAsync(
        () ->
            cluster
                .createServer()
                .send(
                    "/v1/attachments/objects", request.build(), AttachmentObjectResponse.parser()),
        cluster.getExecutor());
  }
}
