export function shuffle<T>(items: readonly T[]): T[] {
  const entries = items.map((item) => ({ item, key: Math.random() }));
  return entries.sort((left, right) => left.key - right.key).map(({ item }) => item);
}
