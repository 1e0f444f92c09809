package org.shortfall.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.commands.Failures;
import org.shortfall.commands.Launcher;

/**
 * A node that {@code up} started.
 *
 * @param relay passes its log on, a line at a time, under its name
 */
record StartedNode(String name, Process process, Thread relay) {
    static StartedNode start(ClusterFolder folder, String name, boolean mayUpgrade, PrintWriter log)
            throws IOException {
        List<String> command = new ArrayList<>(Launcher.commandPrefix());
        String ownPid = Long.toString(ProcessHandle.current().pid());
        command.addAll(List.of("node", name, "--cluster", folder.path().toString(), "--stop-with", ownPid));
        if (mayUpgrade) {
            command.add(UpgradeOption.NAME);
        }
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        Thread relay = Thread.ofPlatform().daemon().start(() -> {
            process.inputReader(StandardCharsets.UTF_8).lines().forEach(line -> log.println(name + " | " + line));
            log.println(name + " has stopped, with exit code "
                    + process.onExit().join().exitValue());
        });
        return new StartedNode(name, process, relay);
    }

    /** Whether it gave up by itself, as against being killed. */
    boolean hasFailed() {
        return !process.isAlive() && process.exitValue() == Failures.EXIT_CODE;
    }
}
