import { once } from "node:events";

// waitForWipe returns once the test has wiped the leader.
export async function waitForWipe() {
  console.log("waiting");
  await once(process.stdin, "data");
  process.stdin.destroy();
}
