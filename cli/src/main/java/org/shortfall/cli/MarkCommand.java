package org.shortfall.cli;

import java.util.function.LongFunction;
import org.shortfall.client.Ack;
import org.shortfall.client.ShortfallClient;
import org.shortfall.commands.Subcommand;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** An operator's command about one instrument's mark. */
abstract class MarkCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "INSTRUMENT")
    String instrument;

    @Mixin
    Signature signature;

    @Mixin
    private ClientOption client;

    /** Sends the input that is made for the present time. */
    final void submit(LongFunction<Input> input, String ifSaved, String ifDuplicate) {
        try (ShortfallClient cluster = client.connect()) {
            Ack ack = cluster.submit(input.apply(ClusterTime.nowNs(cluster))).join();
            ack.requireNotRefused();
            out().println(TextTable.printable(instrument + (ack.outcome() == Outcome.SAVED ? ifSaved : ifDuplicate)));
        }
    }
}
