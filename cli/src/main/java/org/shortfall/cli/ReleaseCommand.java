package org.shortfall.cli;

import org.shortfall.model.PriceRelease;
import org.shortfall.model.Stated;
import picocli.CommandLine.Command;

@Command(name = "release", description = "End an override, so that the instrument's latest tick is its mark.")
final class ReleaseCommand extends MarkCommand {
    @Override
    protected void run() {
        submit(
                _ -> Stated.asEdit(new PriceRelease(instrument, signature.operator(), signature.reason())),
                " follows its ticks again.",
                " has no override.");
    }
}
