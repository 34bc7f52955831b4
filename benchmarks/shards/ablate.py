"""Builds the programs, and times the variants that the low digits of the lookahead select."""
import json,os,shutil,subprocess,sys,time,statistics as st,queue
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode=True
import drive
ROOT=os.getcwd(); OUT=os.path.dirname(ROOT)+'/results'; os.makedirs(OUT,exist_ok=True)
def sh(c,**k): return subprocess.run(c,shell=True,capture_output=True,text=True,**k)
def build(d,args):
    r=sh(f'{ROOT}/target/debug/relaysim run {args} --release --seeds 0 --verify 0% --message-format json',cwd=d)
    vs=[json.loads(l) for l in r.stdout.splitlines() if '"verdict"' in l]
    for v in vs: shutil.copy(f"{d}/.relaysim/builds/{v['build_id']}",f"{OUT}/{v['target'].split('/')[0]}")
    assert vs,r.stderr[-1500:]
t=time.time(); r=sh('CARGO_PROFILE_DEV_DEBUG=false cargo build --locked -p cargo-relaysim'); assert r.returncode==0,r.stderr[-1500:]
list(ThreadPoolExecutor(3).map(lambda a:build(*a),[('benchmarks/programs','-p tcp-proxy -p video-fanout -p signalling'),('examples/relay-chain',''),('examples/relay-systems','--workspace')]))
text=f'build {time.time()-t:.0f}\n'; deadline=time.time()+310
OLD=2+4+8+16+32+128
SYSTEM={'new':0,'old':OLD,'-NT':16,'NTbig':1,'-R':2,'-tick':4,'D2':2048,'D3':1024}
OTHER={'new':0,'old':OLD,'-NT':16,'nta':4096,'r1':256}
drive.CASES['video-fanout']=('video-fanout',{'size':'full','duration_seconds':'40'})
for p in('tcp-proxy','signalling'): drive.CASES[p]=(p,{'size':'full','duration_seconds':'100'})
PLAN=[('udp',SYSTEM),('chain',OTHER),('video-fanout',OTHER),('tcp-proxy',OTHER),('signalling',{k:OTHER[k] for k in('new','-NT','r1')})]
lanes=queue.Queue(); lanes.put('8-15'); R={}
def measure(job):
    case,variants,repeat=job; l=lanes.get(); exe,p=drive.CASES[case]; path=f'{OUT}/{exe}'; A={}
    for k,knobs in variants.items():
        if time.time()>deadline: break
        key=knobs&896
        if key not in A: A[key]=drive.run(path,p,probe=True,cores=l,seed=repeat,asg={'host_shards':[],'lookahead_ns':key})['asg']
        r=drive.run(path,p,asg={**A[key],'lookahead_ns':A[key]['lookahead_ns']+knobs},cores=l,seed=repeat)
        c=[x['sampled_phase_ns'] for x in r['profile']['shards']]; s=[[y/sum(x) for y in x] for x in c]; m=[st.mean(x[i] for x in s) for i in range(3)]
        R.setdefault(case,{}).setdefault(k,[]).append((r['time'],m[0],m[1],max(x[0] for x in s)/m[0]))
    lanes.put(l)
list(ThreadPoolExecutor(1).map(measure,[(c,v,r) for r in range(1,5) for c,v in PLAN]))
for case,variants in R.items():
    text+=case+'\n'+''.join(f" {k} "+','.join(f'{x[0]:.2f}' for x in v)+" c%.0f x%.1f m%.2f\n"%(100*st.mean(x[1] for x in v),100*st.mean(x[2] for x in v),st.mean(x[3] for x in v)) for k,v in variants.items())
open(OUT+'/text','w').write(text+sh("lscpu | grep -E '^Model:|family|Thread|L3'").stdout.replace('  ',''))
