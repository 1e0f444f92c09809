package org.shortfall.margin.sheet;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.FuturesScan;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Membership;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.model.Gains;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Version;

/** The sheet's market, in which an option whose row is in use takes its vector from that row and so is not priced again. */
record PricedSheetMarket(Sheet sheet, SheetMarket market) implements Market {
    @Override
    public RiskVector vector(int option) {
        Catalogue catalogue = sheet.catalogue();
        if ((catalogue.uses(option) & Entry.STRESS) == 0) {
            return market.vector(option);
        }
        int row = catalogue.stressRow(option);
        boolean isScanned = catalogue.isScanned(option);
        long[] gains =
                Arrays.copyOfRange(sheet.rows(), row, row + (isScanned ? FuturesScan.SCENARIOS : Scenarios.POINTS));
        if (!isScanned && market.isInverse(option)) {
            Rows.reversePoints(gains, 0);
        }
        return new RiskVector.Supplied(Gains.owning(gains), market.mark(catalogue.head(option)));
    }

    @Override
    public MarkedTerms listing(int instrument) {
        return market.listing(instrument);
    }

    @Override
    public @Nullable Membership groupOf(int riskClass) {
        return market.groupOf(riskClass);
    }

    @Override
    public Version version() {
        return market.version();
    }

    @Override
    public int today() {
        return market.today();
    }
}
