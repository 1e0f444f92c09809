package org.shortfall.cli;

import java.util.List;
import org.shortfall.model.InvalidInputException;

/** Starts more processes through {@code bin/shortfall}, which alone knows the JVM's options. */
final class Launcher {
    private Launcher() {}

    /** What to put before a command's arguments, when this many nodes share the machine. */
    static List<String> commandPrefix(int localNodes) {
        String launcher = System.getProperty("shortfall.launcher");
        if (launcher == null) {
            throw new InvalidInputException("this command starts nodes, so it must be run through bin/shortfall");
        }
        return List.of("env", "SHORTFALL_NO_BUILD=1", "SHORTFALL_LOCAL_NODES=" + localNodes, launcher);
    }
}
