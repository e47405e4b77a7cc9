package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EffectQueueTest {
  @Test
  void appliesByTimeThenNodeThenInsertion() {
    List<Integer> applied = new ArrayList<>();
    EffectQueue phones = new EffectQueue();
    phones.addEffect(86_400_000_499L, 0, () -> applied.add(5));
    phones.addEffect(86_400_000_000L, 99_999, () -> applied.add(2));
    phones.addEffect(86_400_000_000L, 99_999, () -> applied.add(3));
    EffectQueue servers = new EffectQueue();
    servers.addEffect(86_400_000_001L, -80, () -> applied.add(4));
    servers.addEffect(86_400_000_000L, -1, () -> applied.add(1));

    servers.moveEffects(phones);
    servers.applyEffects();
    phones.applyEffects();
    phones.applyEffects();

    assertThat(applied).containsExactly(1, 2, 3, 4, 5);
  }
}
