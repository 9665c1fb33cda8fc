package io.nomadtree.cli.transactions;

import io.nomadtree.protocol.FindTransactionsRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "inbox",
    description = "List the refused and invalid transactions that nobody has resolved.")
final class InboxCommand extends ListingCommand {
  static final String REASON_DESCRIPTION =
      "An error code such as BASE_LOST, a guard failure such as VALUE_CHANGED, or DEPENDS_ON.";

  @Option(names = "--reason", paramLabel = "REASON", description = REASON_DESCRIPTION)
  private String reason = "";

  @Override
  void completeRequest(FindTransactionsRequest.Builder request) {
    request.setUnresolvedOnly(true).setReason(reason);
  }
}
