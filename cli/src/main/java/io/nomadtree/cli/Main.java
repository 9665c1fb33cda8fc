package io.nomadtree.cli;

import io.nomadtree.cli.attachment.AttachmentsCommand;
import io.nomadtree.cli.backup.BackupCommand;
import io.nomadtree.cli.backup.RestoreCommand;
import io.nomadtree.cli.bulk.ExportCommand;
import io.nomadtree.cli.bulk.ImportCommand;
import io.nomadtree.cli.cluster.ClusterCommand;
import io.nomadtree.cli.device.DeviceCommand;
import io.nomadtree.cli.erasure.EraseCommand;
import io.nomadtree.cli.erasure.ErasuresCommand;
import io.nomadtree.cli.office.DiffCommand;
import io.nomadtree.cli.office.FeedCommand;
import io.nomadtree.cli.office.HistoryCommand;
import io.nomadtree.cli.office.IndexCommand;
import io.nomadtree.cli.office.MirrorCommand;
import io.nomadtree.cli.office.NormalizeNamesCommand;
import io.nomadtree.cli.office.QueryCommand;
import io.nomadtree.cli.office.RevertCommand;
import io.nomadtree.cli.office.RulesCommand;
import io.nomadtree.cli.office.TreeCommand;
import io.nomadtree.cli.simulate.DemoCommand;
import io.nomadtree.cli.simulate.SimulateCommand;
import io.nomadtree.cli.simulate.SimulateDevicesCommand;
import io.nomadtree.cli.transactions.TransactionsCommand;
import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/**
 * The {@code nomadtree} command. A subcommand reports a failure by throwing: the message becomes
 * one line on standard error, and the exit code is 1, or 2 for invalid arguments.
 */
@Command(
    name = "nomadtree",
    description = "Offline transactions on one shared, versioned tree.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.VersionProvider.class,
    usageHelpWidth = 100,
    sortOptions = false)
public final class Main {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ClusterCommand.class,
          ServerCommand.class,
          TokenCommand.class,
          DeviceCommand.class,
          DevicesCommand.class,
          TransactionsCommand.class,
          TreeCommand.class,
          HistoryCommand.class,
          DiffCommand.class,
          FeedCommand.class,
          RevertCommand.class,
          MirrorCommand.class,
          QueryCommand.class,
          IndexCommand.class,
          RulesCommand.class,
          AttachmentsCommand.class,
          EraseCommand.class,
          ErasuresCommand.class,
          NormalizeNamesCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          DemoCommand.class,
          SimulateCommand.class,
          SimulateDevicesCommand.class,
          CommandLine.HelpCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    // Some locales have other digits, which would reach files and JSON.
    Locale.setDefault(Locale.ROOT);
    System.exit(createCommandLine(selectSubcommands(arguments)).execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return createCommandLine(SUBCOMMANDS);
  }

  /** Picocli inspects each subcommand by reflection, which takes longer than most commands. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    if (List.of(arguments).equals(List.of("--version"))) {
      return List.of();
    }
    for (Class<?> subcommand : arguments.length == 0 ? List.<Class<?>>of() : SUBCOMMANDS) {
      Command command = subcommand.getAnnotation(Command.class);
      if (command.name().equals(arguments[0]) && !command.helpCommand()) {
        return List.of(subcommand);
      }
    }
    return SUBCOMMANDS;
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine root = new CommandLine(new Main());
    subcommands.forEach(root::addSubcommand);
    return root.setExpandAtFiles(false)
        .setExecutionStrategy(Main::runCommand)
        .setParameterExceptionHandler((error, _) -> reportUsageError(error))
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
  }

  /**
   * The JVM puts U+FFFD in place of undecodable bytes, which would name another path or subject.
   */
  private static int runCommand(CommandLine.ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        throw new ParameterException(
            parsed.asCommandLineList().getLast(),
            "argument \"%s\" is not valid %s; set LC_ALL to a locale with its encoding"
                .formatted(argument, System.getProperty("native.encoding")));
      }
    }
    CommandLine command = parsed.asCommandLineList().getLast();
    try {
      int exitCode = new CommandLine.RunLast().execute(parsed);
      checkOutput(command);
      return exitCode;
    } catch (IOException | LinkageError | OutOfMemoryError e) {
      return reportFailure(e, command);
    }
  }

  /** Flushes the output of {@code command}, and throws if it is closed or full. */
  public static void checkOutput(CommandLine command) throws IOException {
    if (command.getOut().checkError() || System.out.checkError()) {
      throw new IOException("cannot write to standard output");
    }
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    command
        .getErr()
        .printf(
            "nomadtree: %s (see '%s --help')%n",
            Failures.describe(error).replaceFirst("^Error: ", ""),
            command.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  private static int reportFailure(Throwable failure, CommandLine command) {
    command.getErr().println("nomadtree: " + Failures.describe(failure));
    if (System.getenv("NOMADTREE_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return ExitCode.SOFTWARE;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"nomadtree " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
