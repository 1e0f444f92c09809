package org.shortfall.commands;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import org.shortfall.gateway.Json;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that succeeds unless it throws. */
public abstract class Subcommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    protected abstract void run() throws Exception;

    @Override
    public final Integer call() throws Exception {
        run();
        return 0;
    }

    protected final PrintWriter out() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter err() {
        return spec.commandLine().getErr();
    }

    protected final void printJson(Object value) {
        out().println(new String(Json.encode(value), StandardCharsets.UTF_8));
    }
}
