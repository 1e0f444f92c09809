package org.shortfall.harness.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.shortfall.ledger.marks.AnchorTable;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;

/** The vectors that a ledger would hand its books at each epoch if none were supplied, for a bench that has no ledger. */
final class Refreshes implements Market {
    private final MarkedTerms[] listings;
    private final int today;
    private final List<IntArrayList> optionsOn = new ArrayList<>();
    private final AnchorTable anchors = new AnchorTable();

    @SuppressWarnings("ArrayRecordComponent")
    record Vectors(int[] options, RiskVector[] vectors) {}

    Refreshes(MarkedTerms[] opening, int today) {
        listings = opening.clone();
        this.today = today;
        Arrays.stream(listings).forEach(_ -> optionsOn.add(new IntArrayList()));
        for (int id = 0; id < listings.length; id++) {
            if (listings[id].terms().underlying() != Terms.NO_UNDERLYING) {
                optionsOn.get(listings[id].terms().underlying()).addInt(id);
            }
        }
    }

    @Override
    public MarkedTerms listing(int instrument) {
        return listings[instrument];
    }

    @Override
    public int today() {
        return today;
    }

    Vectors opening() {
        IntStream.range(0, listings.length).forEach(anchors.outdated::add);
        return refresh();
    }

    /** For the epoch between these times. */
    Vectors after(int[] changed, long[] marks, long fromNs, long toNs) {
        for (int i = 0; i < changed.length; i++) {
            listings[changed[i]] = listings[changed[i]].withMark(marks[i]);
            anchors.quoted(changed[i], marks[i]);
        }
        anchors.review(fromNs, toNs, id -> listings[id].mark());
        return refresh();
    }

    private Vectors refresh() {
        anchors.outdated.forEach(id -> optionsOn.get(id).forEachInt(anchors.outdated::add));
        int[] outdated = anchors.outdated.drain();
        IntStream.of(outdated).forEach(anchors::clear);
        int[] options = IntStream.of(outdated)
                .filter(id -> listings[id].terms().kind().isOption())
                .toArray();
        return new Vectors(options, IntStream.of(options).mapToObj(this::anchor).toArray(RiskVector[]::new));
    }

    private RiskVector anchor(int option) {
        Anchor anchor = Anchor.of(this, option);
        long price = anchor.underlyingMark();
        anchors.narrow(
                anchor.option().underlying(),
                price - anchor.underlyingBand(),
                price + anchor.underlyingBand(),
                anchor.bounce());
        anchors.anchor(option, price, anchor.mark(), anchor.markBand(), anchor.bounce());
        return new RiskVector.Modelled(anchor);
    }
}
