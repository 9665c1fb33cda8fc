package io.nomadtree.server.api;

import com.google.protobuf.Message;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.LocateRequest;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.RegisterRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.UpdateDeviceResponse;
import io.nomadtree.server.auth.EndedTokens;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.rpc.ClientSequences;
import io.nomadtree.server.sync.NodeService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/**
 * A POST path that answers with one message.
 *
 * @param prototype the default instance of the request type
 * @param handler checks authorization, and does not block
 */
public record Endpoint<T extends Message>(
    String path,
    T prototype,
    BiFunction<Principal, T, CompletableFuture<? extends Message>> handler) {

  /** Returns the endpoints that {@code service} answers by itself with one message. */
  static List<Endpoint<?>> listEndpoints(NodeService service) {
    return List.of(
        new Endpoint<>("/v1/register", RegisterRequest.getDefaultInstance(), service::register),
        new Endpoint<>("/v1/read", ReadRequest.getDefaultInstance(), service::read),
        new Endpoint<>("/v1/locate", LocateRequest.getDefaultInstance(), service::locate),
        new Endpoint<>(
            "/v1/transactions/find",
            FindTransactionsRequest.getDefaultInstance(),
            (principal, request) ->
                request.getBaseOnly() && request.hasTransaction()
                    ? findBase(service, principal, request.getTransaction())
                    : service.findTransactions(principal, request)),
        new Endpoint<>(
            "/v1/devices/update",
            UpdateDeviceRequest.getDefaultInstance(),
            (principal, request) -> updateDevice(service, principal, request)));
  }

  /** Completes once a revocation or reinstatement holds on every node. */
  private static CompletableFuture<UpdateDeviceResponse> updateDevice(
      NodeService service, Principal principal, UpdateDeviceRequest request) {
    if (principal.isAdministrator()
        && request.getAction() == UpdateDeviceRequest.Action.REINSTATE) {
      ClientSequences.requireSequence(request.getSequence(), "DEVICES");
    }
    CompletableFuture<UpdateDeviceResponse> logged = service.updateDevice(principal, request);
    return request.getAction() == UpdateDeviceRequest.Action.RETIRE
        ? logged
        : logged.thenApplyAsync(
            response -> response,
            CompletableFuture.delayedExecutor(
                EndedTokens.PROPAGATION_MILLIS, TimeUnit.MILLISECONDS));
  }

  /** Answers {@code base_only}. A whole record has its store's secret, which a token lacks. */
  private static CompletableFuture<FindTransactionsResponse> findBase(
      NodeService service, Principal principal, TransactionId id) {
    return service
        .findTransactions(
            Principal.createAdministrator(principal.subject()),
            FindTransactionsRequest.newBuilder().setTransaction(id).build())
        .thenApply(
            page -> {
              FindTransactionsResponse.Builder reply = FindTransactionsResponse.newBuilder();
              for (TransactionRecord record : page.getRecordsList()) {
                if (principal.isAdministrator() || record.getAuthor().equals(principal.subject())) {
                  reply
                      .addRecordsBuilder()
                      .getTransactionBuilder()
                      .setId(id)
                      .setBase(record.getTransaction().getBase());
                }
              }
              return reply.build();
            });
  }
}
