package io.nomadtree.server;

import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;

/**
 * Narrows {@code nomadtree.randomPorts} to this JVM's share. The port of a killed node looks free,
 * so the JVMs that Surefire runs side by side must not draw from one range.
 */
public final class PortRangeSelector implements LauncherSessionListener {
  private static final String PORTS_PROPERTY = "nomadtree.randomPorts";

  /** Computed once, because a JVM can open several sessions. */
  private static final String FORK_PORT_RANGE = computeForkPortRange();

  @Override
  public void launcherSessionOpened(LauncherSession session) {
    System.setProperty(PORTS_PROPERTY, FORK_PORT_RANGE);
  }

  private static String computeForkPortRange() {
    String[] bounds = System.getProperty(PORTS_PROPERTY, "2000-16000").split("-", 2);
    int firstPort = Integer.parseInt(bounds[0]);
    int portCount =
        (Integer.parseInt(bounds[1]) - firstPort) / Integer.getInteger("nomadtree.forkCount", 1);
    int forkIndex =
        Integer.parseInt(System.getProperty("nomadtree.forkNumber", "1").replace("fork-", "")) - 1;
    return (firstPort + forkIndex * portCount) + "-" + (firstPort + (forkIndex + 1) * portCount);
  }
}
