package io.nomadtree.cli;

import picocli.CommandLine.Command;

/** The group of {@code nomadtree token} commands. */
@Command(
    name = "token",
    description = "Issue and end the tokens of devices and administrators.",
    subcommands = {TokenIssueCommand.class, TokenEndCommand.class})
final class TokenCommand {}
