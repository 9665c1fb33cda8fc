package io.nomadtree.cli.transactions;

import io.nomadtree.cli.office.LaterWritesCommand;
import picocli.CommandLine.Command;

/** {@code nomadtree transactions}: the office's view of verdicts and refusals. */
@Command(
    name = "transactions",
    description = "Find transactions, explain their verdicts, and resolve refusals.",
    subcommands = {
      FindCommand.class,
      InboxCommand.class,
      RetryCommand.class,
      DismissCommand.class,
      BulkCommand.class,
      LaterWritesCommand.class
    })
public final class TransactionsCommand {}
