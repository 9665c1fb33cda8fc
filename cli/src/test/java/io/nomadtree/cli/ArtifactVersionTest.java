package io.nomadtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Maven and npm cache an artifact by its version, so two releases must not share one. */
class ArtifactVersionTest {
  private static final String VERSION_PATTERN = "(\\d+\\.\\d+\\.\\d+)";

  /** The version of each release whose heading in the changelog names a commit. */
  private static final String INITIAL_VERSION = "0.1.0";

  @Test
  void differsFromEveryEarlierRelease() throws IOException {
    List<String> releasedVersions =
        findMatches("CHANGELOG.md", "^## (\\S+)").stream()
            .skip(1)
            .map(heading -> heading.equals("Commit") ? INITIAL_VERSION : heading)
            .toList();

    assertThat(releasedVersions).isNotEmpty().doesNotContain(readMavenVersion());
  }

  @Test
  void isEqualInMavenNpmAndInstallationCommands() throws IOException {
    String version = readMavenVersion();

    assertThat(findMatches("web/sdk/package.json", "\"version\": \"" + VERSION_PATTERN))
        .containsOnly(version);
    for (String document : List.of("docs/start/installation.md", "docs/apps/typescript-sdk.md")) {
      assertThat(findMatches(document, "(?:nomadtree[a-z-]*-|<version>)" + VERSION_PATTERN))
          .as(document)
          .containsOnly(version);
    }
  }

  private static String readMavenVersion() throws IOException {
    return findMatches("pom.xml", "^  <version>" + VERSION_PATTERN).getFirst();
  }

  /** Returns group 1 of each match in {@code file}, a path from the repository's root. */
  private static List<String> findMatches(String file, String regex) throws IOException {
    return Pattern.compile(regex, Pattern.MULTILINE)
        .matcher(Files.readString(Path.of("..", file)))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
