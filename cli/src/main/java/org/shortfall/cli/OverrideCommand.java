package org.shortfall.cli;

import org.shortfall.cli.csv.Spelling;
import org.shortfall.model.Decimals;
import org.shortfall.model.PriceOverride;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "override", description = "Replace an instrument's mark, whatever its ticks say, until it is released.")
final class OverrideCommand extends MarkCommand {
    @Parameters(index = "1", paramLabel = "PRICE")
    private String price;

    @Mixin
    private GoodUntilOption goodUntil;

    @Override
    protected void run() {
        long mark = Decimals.parse("price", price);
        submit(
                nowNs -> new PriceOverride(instrument, mark, signature.operator(), signature.reason(), nowNs)
                        .goodUntil(
                                goodUntil.timeNs(() -> nowNs, Spelling.UNSTATED).orElse(0)),
                " is marked at " + Decimals.format(mark) + " until it is released."
                        + (goodUntil.isGiven() ? "" : " Its holders are stale, as no --good-until was given."),
                " already has this override.");
    }
}
