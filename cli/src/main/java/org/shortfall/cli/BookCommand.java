package org.shortfall.cli;

import java.util.List;
import org.shortfall.client.Ack;
import org.shortfall.client.ShortfallClient;
import org.shortfall.commands.Subcommand;
import org.shortfall.model.Booking;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Outcome;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "book", description = "Book a trade or cash that a cut-off holds back, as the statement lacked it.")
final class BookCommand extends Subcommand {
    @Parameters(paramLabel = "ACCOUNT", description = "The account that it flags.")
    private String account;

    @Option(
            names = "--position",
            required = true,
            paramLabel = "P",
            split = ",",
            description = "As 'shortfall doubts' shows it.")
    private List<Long> positions;

    @Mixin
    private Signature signature;

    @Mixin
    private ClientOption client;

    @Override
    protected void run() {
        try (ShortfallClient cluster = client.connect()) {
            for (long position : positions) {
                Ack ack = cluster.submit(new Booking(account, position, signature.operator(), signature.reason()))
                        .join();
                ack.requireNotRefused();
                if (ack.outcome() != Outcome.SAVED) {
                    throw new InvalidInputException(
                            "no input of account %s waits at position %d. If one did, it has been booked or dismissed"
                                    .formatted(account, position));
                }
                out().println("Booked the input at position " + position + ".");
            }
        }
    }
}
