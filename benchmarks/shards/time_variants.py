#!/usr/bin/env python3
"""Usage: time_variants.py SECONDS LANE... A lane is CORES/JOB,JOB; a job is TEST:SHARDS:VARIANT[:CORES[:COMPETITORS]]."""
import json,os,struct,subprocess,sys,time
from concurrent.futures import ThreadPoolExecutor
TESTS={'r':'relay_chain','a':'relay_chain','d':'relay_chain','q':'quic_chain','Q':'quic_chain','t':'tcp_proxy','s':'signalling','v':'video_fanout','f':'srtp_forwarder','c':'segment_cache','o':'voice_rooms'}
def run(cores,job):
    key,n,variant,core_count,competitor_count=(job.split(':')+['8','0'][job.count(':')-2:])
    cores=f'{cores}-{int(cores)+int(core_count)-1}'; test=TESTS[key]
    parameters={'size':'full',**({'duration':sys.argv[1]+'s'} if test=='relay_chain' else {'duration_seconds':sys.argv[1]})}
    parameters|={'a':{'all_faults':'true'},'d':{'datacenter_links':'true'},'Q':{'fast_crypto':'false'}}.get(key,{})
    spec={'test':test,'seed':int(os.environ.get('SEED',1)),'parameters':parameters,'schedule':None,'shard_count':int(n)}
    payload=json.dumps({'spec':spec,'hang_timeout':{'secs':60,'nanos':int(variant)},'capture':{'events':None,'breakpoint':None,'payloads':False,'checkpoints':False}}).encode()
    competitors=[subprocess.Popen(['taskset','-c',cores,'sh','-c','while :; do :; done']) for _ in range(int(competitor_count))]
    start=time.time()
    try:
        process=subprocess.run(['taskset','-c',cores,'bin/'+test,'--relaysim-run'],input=b'relaysim-protocol 1\n'+struct.pack('<BI',1,len(payload))+payload,capture_output=True,timeout=int(os.environ.get('LIMIT',30)))
    except subprocess.TimeoutExpired:
        return job+' timeout'
    finally:
        for competitor in competitors: competitor.kill()
    wall=time.time()-start; output=process.stdout; index=output.index(b'\n')+1
    while (header:=struct.unpack_from('<BI',output,index))[0]!=5: index+=5+header[1]
    summary=json.loads(output[index+9:index+9+struct.unpack_from('<I',output,index+5)[0]])
    shares=[[100*x/max(1,sum(row)) for x in row] for row in map(json.loads,process.stderr.splitlines())]
    text=' %s(%.0f-%.0f)'%('/'.join('%.0f'%(sum(column)/len(shares)) for column in zip(*shares)),min(row[0] for row in shares),max(row[0] for row in shares)) if shares and core_count=='8' and competitor_count=='0' else ''
    return f"{job} {wall:.1f}{text} {summary['trace_hash'][:2]}"+('' if summary['result']=='passed' else ' '+str(summary['result'])[:90])
def run_lane(lane):
    cores,jobs=lane.split('/'); return '; '.join(run(cores,job) for job in jobs.split(','))
print('\n'.join(ThreadPoolExecutor(32).map(run_lane,sys.argv[2:])))
