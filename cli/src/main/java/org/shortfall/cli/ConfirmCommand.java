package org.shortfall.cli;

import org.shortfall.model.PriceConfirmation;
import picocli.CommandLine.Command;

@Command(
        name = "confirm",
        description = "Trust an instrument's suspect mark, so that its holders are no longer flagged.")
final class ConfirmCommand extends MarkCommand {
    @Override
    protected void run() {
        String done = "'s mark is confirmed.";
        submit(nowNs -> new PriceConfirmation(instrument, signature.operator(), signature.reason(), nowNs), done, done);
    }
}
