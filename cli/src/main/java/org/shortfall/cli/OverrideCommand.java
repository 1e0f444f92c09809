package org.shortfall.cli;

import org.shortfall.model.Decimals;
import org.shortfall.model.PriceOverride;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "override", description = "Replace an instrument's mark, whatever its ticks say, until it is released.")
final class OverrideCommand extends MarkCommand {
    @Parameters(index = "1", paramLabel = "PRICE")
    private String price;

    @Override
    protected void run() {
        long mark = Decimals.parse("price", price);
        submit(
                nowNs -> new PriceOverride(instrument, mark, signature.operator(), signature.reason(), nowNs),
                " is marked at " + Decimals.format(mark) + " until it is released.",
                " already has this override.");
    }
}
