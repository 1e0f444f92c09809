package org.shortfall.harness.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.VoterConfig;

/** One node as an operating-system process, which can be killed and started again. Its output goes to a log file. */
public final class NodeProcess {
    private static final int LOG_LINES_SHOWN = 15;

    private final VoterConfig node;
    private final ProcessBuilder builder;
    private final Path log;
    private @Nullable Process process;

    NodeProcess(List<String> shortfallCommand, ClusterFolder folder, VoterConfig node) {
        this.node = node;
        log = folder.path().resolve(node.name() + ".log");
        List<String> command = new ArrayList<>(shortfallCommand);
        command.addAll(List.of("node", node.name(), "--cluster", folder.path().toString()));
        command.addAll(
                List.of("--stop-with", Long.toString(ProcessHandle.current().pid())));
        builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    }

    public VoterConfig voter() {
        return node;
    }

    /** For a process that is not a witness. */
    public NodeConfig node() {
        return (NodeConfig) node;
    }

    /** Does nothing if it is running. */
    public synchronized void start() {
        try {
            if (process == null || !process.isAlive()) {
                process = builder.start();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't start node " + node.name() + ": " + e.getMessage(), e);
        }
    }

    /** Kills it without warning, as in a crash, and waits until it has gone. */
    public synchronized void kill() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
            process = null;
        }
    }

    /** Asks it to stop, with SIGTERM, and waits until it has gone. */
    public synchronized void stop() {
        if (process != null) {
            process.destroy();
            process.onExit().join();
            process = null;
        }
    }

    /** Empty unless it is running. */
    public synchronized OptionalLong pid() {
        return process != null && process.isAlive() ? OptionalLong.of(process.pid()) : OptionalLong.empty();
    }

    /** If it has ended without being killed from here: that, and the end of its log. */
    public synchronized Optional<String> crash() {
        if (process == null || process.isAlive()) {
            return Optional.empty();
        }
        try {
            List<String> lines = Files.readAllLines(log);
            String tail = String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
            return Optional.of("node " + node.name() + " ended with status " + process.exitValue() + ":\n" + tail);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
