package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Stated;
import org.shortfall.model.Subject;
import org.shortfall.model.Token;
import org.shortfall.protocol.StampRequest;

class RacesTest {
    @ParameterizedTest
    @CsvSource({"1, true", "2, false"})
    void anUndatedRowThatIsResentAloneIsAnEditOnlyIfItWasOne(int inputsInCall, boolean isEdit) {
        Instrument row = Instrument.stock("X", Decimals.ONE);
        Subject subject = Objects.requireNonNull(Subject.of(row));
        Caller justCalled = System::nanoTime;
        Sending call = new Sending(justCalled, inputsInCall);
        List<Input> resent = new ArrayList<>();

        new Races()
                .watch(subject, row, call, new Unexpected(), (again, _) -> resent.add(Stated.asEdit(again)))
                .onResult(0, Ack.refused(StampRequest.OVERTAKEN, Token.empty("c", 1)));

        assertThat(resent).containsExactly(row.statedAt(isEdit ? Stated.WHEN_SENT : Stated.UNDATED_ROW));
    }

    private static final class Unexpected implements Handler<Ack> {
        @Override
        public void onResult(int index, Ack ack) {
            throw new AssertionError(ack);
        }

        @Override
        public void onFailure(int index, ShortfallException failure) {
            throw failure;
        }
    }
}
