"""variants.py CLI EXECUTABLE PARAMETERS SEED MASK...: runs a seed with 8 shards once per mask of variants. Mask `1s` is one shard."""
import json, os, struct, subprocess, sys, tempfile
cli, executable, parameters, seed = sys.argv[1:5]
image, marker = open(executable, 'rb').read(), struct.pack('<QQ', 0x56415249414e5453, 0)
results = []
for mask in sys.argv[5:]:
    with tempfile.TemporaryDirectory(dir='/dev/shm') as directory:
        path = f'{directory}/executable'
        open(path, 'wb').write(image if mask in ('1s', '0') else image.replace(marker, marker[:8] + struct.pack('<Q', int(mask))))
        os.chmod(path, 0o755)
        output = subprocess.run([cli, 'run', '--executable', path, f'--seeds={seed}', '--jobs=1', '--verify=0%', '--message-format=json', f'--output-directory={directory}/output',
                                 f'--shards={1 if mask == "1s" else 8}', *(f'--parameter={parameter}' for parameter in parameters.split())], capture_output=True, text=True)
    verdict = next((json.loads(line) for line in output.stdout.splitlines() if line.startswith('{"type":"verdict"')), None)
    if not verdict:
        results.append(f'{mask}:{output.stderr[-200:]}')
        continue
    phases = [shard['sampled_phase_ns'] for shard in verdict.get('shard_profile', {}).get('shards', [])]
    shares = '/'.join(str(round(sum(100 * shard[index] / sum(shard) for shard in phases) / 8)) for index in range(2))
    results.append(f'{mask}:{verdict["wall_seconds"]:.2f}({shares}){"" if verdict["status"] == "passed" else "FAILED"}')
print(os.path.basename(executable), seed, *results, flush=True)
